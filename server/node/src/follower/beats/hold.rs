//! Keeps back a connection's replies while the misses of its latest input are unanswered.
//!
//! A client can do little with a reply that has a ticket in it, and most fills come in a fraction of a period.

/// Whether a connection's replies are held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Hold {
    #[default]
    None,
    /// Until no more replies are pending than before the input. An earlier command that waits for long thus holds nothing.
    Until { pending: usize },
    /// The same, and the next beat does not end it, since only that beat sends the misses.
    Prolonged { pending: usize },
    /// The replies have waited for a beat, so they must leave before any are held again.
    Expired,
}

impl Hold {
    /// Takes the numbers of pending replies before and after an input. Returns whether a hold has begun.
    #[inline]
    pub fn begin(&mut self, before: usize, after: usize) -> bool {
        let begins = *self == Hold::None && after > before;
        if begins {
            *self = Hold::Until { pending: before };
        }
        begins
    }

    pub fn prolong(&mut self) {
        if let Hold::Until { pending } = *self {
            *self = Hold::Prolonged { pending };
        }
    }

    /// Notes a beat, and returns the hold as it is after that.
    pub fn expire(&mut self) -> Hold {
        *self = match *self {
            Hold::None => Hold::None,
            Hold::Prolonged { pending } => Hold::Until { pending },
            Hold::Until { .. } | Hold::Expired => Hold::Expired,
        };
        *self
    }

    /// Returns whether the replies may be sent, and if so ends the hold.
    #[inline]
    pub fn release(&mut self, pending_now: usize) -> bool {
        if matches!(*self, Hold::Until { pending } | Hold::Prolonged { pending } if pending_now > pending) {
            return false;
        }
        *self = Hold::None;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_wait_for_their_own_misses_and_not_for_an_earlier_one() {
        let mut hold = Hold::default();
        assert!(!hold.begin(1, 1) && hold.release(1));
        assert!(hold.begin(1, 3));
        assert_eq!([3, 2, 1].map(|pending| hold.release(pending)), [false, false, true]);
    }

    #[test]
    fn a_prolonged_hold_outlasts_one_beat_and_no_more() {
        let mut hold = Hold::default();
        hold.begin(0, 1);
        hold.prolong();
        let is_sent = |()| {
            hold.expire();
            hold.release(1)
        };
        assert_eq!([(); 2].map(is_sent), [false, true]);
        hold.prolong();
        assert!(hold.release(1), "a ticket has left, so there is nothing to hold");
    }

    #[test]
    fn new_misses_at_every_beat_do_not_hold_replies_for_ever() {
        let mut hold = Hold::default();
        let is_sent = |pending: usize| {
            hold.expire();
            hold.begin(pending, pending + 1);
            hold.release(pending + 1)
        };
        assert_eq!([0, 1, 2, 3].map(is_sent), [false, true, false, true]);
    }
}
