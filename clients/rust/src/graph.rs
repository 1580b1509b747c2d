//! The objects, links and lists that reads return.

/// An object's id. Like every number in Liana, it is from 0 to 2^63-1.
pub type Id = u64;
/// The version of the last write that changed an object or a list, or 0 if no write has.
pub type Version = u64;

/// An object, without its id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    /// The object's version, which [`if_version`](crate::Write::if_version) takes.
    pub version: Version,
    /// The object's type, such as `post`.
    pub kind: String,
    /// The application's bytes.
    pub data: Vec<u8>,
}

/// One link of a list. The list determines the link's `id1` and type.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Link {
    /// The id that the link points to.
    pub id2: Id,
    /// The link's sort key, which is by default the Unix time in milliseconds at which it was added.
    pub time: u64,
    /// The application's bytes, which may be empty.
    pub data: Vec<u8>,
}

/// A link of a [merge](crate::Ids::merge), with the list that it is from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MergedLink {
    /// The id whose list has the link.
    pub id1: Id,
    /// That list's version.
    pub version: Version,
    /// The link itself.
    pub link: Link,
}

/// The length of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Count {
    /// The list's version.
    pub version: Version,
    /// How many links the list holds.
    pub count: u64,
}

/// How many of a list's links are newer than a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recent {
    /// The list's version.
    pub version: Version,
    /// How many links the whole list holds.
    pub count: u64,
    /// How many have a later time, or the read's maximum if that is less.
    pub newer: u64,
}

/// Some links of one list, in the order of their read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// The list's version.
    pub version: Version,
    /// How many links the whole list holds.
    pub count: u64,
    /// The links that the read selected.
    pub links: Vec<Link>,
}

/// A link type's definition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkType {
    /// The name by which commands refer to the type.
    pub name: String,
    /// The type of the link that Liana maintains in the other direction, if any.
    pub inverse: Option<String>,
}
