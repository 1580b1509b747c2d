//! The kinds of [`Write`](super::Write).

/// A write that hands out a new id, with or without an object.
pub struct AddObject;
/// A write that replaces, changes or deletes the object of a given id.
pub struct EditObject;
/// A check of an object.
pub struct CheckObject;
/// A write that adds or replaces a link.
pub struct AddLink;
/// A write that deletes, retypes or checks a link.
pub struct EditLink;
/// A write that adds to a link's time.
pub struct IncrementLink;
/// A write that deletes or replaces all the links of a list.
pub struct ClearLinks;
/// A write that deletes an object and all of its lists.
pub struct PurgeObject;

/// Determines the result of a kind of write.
pub trait Verb: Send + 'static {
    /// The new id for [`AddObject`], the number of links for [`ClearLinks`], the new time for [`IncrementLink`],
    /// and a `bool` for the others.
    type Result;

    #[doc(hidden)]
    fn result(number: u64) -> Self::Result;
}

impl Verb for AddObject {
    type Result = crate::graph::Id;

    fn result(id: u64) -> Self::Result {
        id
    }
}

impl Verb for ClearLinks {
    type Result = u64;

    fn result(count: u64) -> u64 {
        count
    }
}

impl Verb for IncrementLink {
    type Result = u64;

    fn result(time: u64) -> u64 {
        time
    }
}

macro_rules! impl_boolean_verb {
    ($($verb:ident),+) => {$(
        impl Verb for $verb {
            type Result = bool;

            fn result(number: u64) -> bool {
                number != 0
            }
        }
    )+};
}

impl_boolean_verb!(EditObject, CheckObject, AddLink, EditLink, PurgeObject);
