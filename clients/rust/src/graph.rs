//! What the graph is made of.

/// From 0 to 2^63-1, like every number in Liana.
pub type Id = u64;
/// That of the last write that changed an object or a list, or 0 if none has.
pub type Version = u64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    pub version: Version,
    pub kind: String,
    pub data: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Link {
    pub id2: Id,
    pub time: u64,
    pub data: Vec<u8>,
}

/// The length of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Count {
    pub version: Version,
    pub count: u64,
}

/// Some links of one list, newest first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    pub version: Version,
    /// Of the whole list.
    pub count: u64,
    pub links: Vec<Link>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkType {
    pub name: String,
    pub inverse: Option<String>,
}
