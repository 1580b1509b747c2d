//! Nodes, and sets of them.

use std::fmt;

/// The capacity of the model's fixed-size arrays. No scenario may have more voters.
pub const MAX_NODES: usize = 5;

/// A node's number. Traces print the nodes as A, B, C and so on.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node(pub u8);

impl Node {
    /// The node's position in arrays that have one element for each node.
    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}", char::from(b'A' + self.0))
    }
}

/// A set of nodes, stored as a bitmap so that states are small and cheap to copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct NodeSet(u8);

impl NodeSet {
    /// The nodes numbered from 0 up to but not including `count`.
    #[inline]
    pub fn first(count: usize) -> NodeSet {
        NodeSet((1 << count) - 1)
    }

    /// The set whose only member is `node`.
    #[inline]
    pub fn only(node: Node) -> NodeSet {
        NodeSet(1 << node.0)
    }

    /// A copy of this set that includes `node`.
    #[inline]
    pub fn with(self, node: Node) -> NodeSet {
        NodeSet(self.0 | 1 << node.0)
    }

    /// A copy of this set that excludes `node`.
    #[inline]
    pub fn without(self, node: Node) -> NodeSet {
        NodeSet(self.0 & !(1 << node.0))
    }

    /// Adds or removes `node`.
    #[inline]
    pub fn set(&mut self, node: Node, is_member: bool) {
        *self = if is_member { self.with(node) } else { self.without(node) };
    }

    /// Whether `node` is a member.
    #[inline]
    pub fn contains(self, node: Node) -> bool {
        self.with(node) == self
    }

    /// The number of members.
    #[inline]
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether the set has no members.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Whether every voter is a member.
    #[inline]
    pub fn includes_all_of(self, voters: NodeSet) -> bool {
        self.0 & voters.0 == voters.0
    }

    /// Whether more than half of the voters are members. Members that are not voters do not count.
    #[inline]
    pub fn is_majority_of(self, voters: NodeSet) -> bool {
        2 * NodeSet(self.0 & voters.0).len() > voters.len()
    }

    /// The members, in ascending order.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = Node> {
        let mut rest = self;
        std::iter::from_fn(move || {
            if rest.is_empty() {
                return None;
            }
            let lowest = Node(rest.0.trailing_zeros() as u8);
            rest = rest.without(lowest);
            Some(lowest)
        })
    }

    /// The subset for which `keep` is true.
    #[inline]
    pub fn filter(self, keep: impl Fn(Node) -> bool) -> NodeSet {
        self.iter().filter(|&node| keep(node)).collect()
    }
}

impl FromIterator<Node> for NodeSet {
    fn from_iter<I: IntoIterator<Item = Node>>(nodes: I) -> NodeSet {
        nodes.into_iter().fold(NodeSet::default(), NodeSet::with)
    }
}
