use proptest::prelude::*;

use super::*;

fn sendable(output: &ReplyBuffer) -> Vec<u8> {
    output.sendable().flatten().copied().collect()
}

fn in_pieces(bytes: &[u8]) -> ReplyBytes {
    ReplyBytes::shared(bytes.chunks(2000).map(<[u8]>::to_vec).collect())
}

#[test]
fn a_ticket_is_redeemed_with_a_reply_in_pieces_between_other_replies() {
    let mut output = ReplyBuffer { gives_tickets: true, ..ReplyBuffer::default() };
    output.begin();
    let reply_id = output.reserve();
    output.fill(reply_id, ReplyBytes::shared(vec![b"ab".into(), Vec::new(), b"cd".into()]));
    output.begin();
    output.buffer().push(b'e');
    let all = b":1\r\n>3\r\n+ticket\r\n:1\r\nabcde";
    for sent in 0..all.len() {
        assert_eq!((sendable(&output), output.pending_replies()), (all[sent..].into(), 0));
        output.consume(1);
    }
    assert_eq!(output.kept_bytes(), 0);
}

#[test]
fn a_reply_waits_for_its_own_pending_parts_and_for_those_before_it() {
    let mut output = ReplyBuffer::default();
    let mut command = |text: &str| {
        output.begin();
        for byte in text.bytes() {
            if byte == b'_' { _ = output.reserve() } else { output.buffer().push(byte) }
        }
    };
    ["a", "_", "[_b_]", "c"].into_iter().for_each(&mut command);
    output.fill(1, b"1".to_vec().into());
    assert_eq!(sendable(&output), b"a");
    output.fill(0, b"0".to_vec().into());
    assert_eq!(sendable(&output), b"a0");
    output.consume(2);
    output.fill(2, b"2".to_vec().into());
    assert_eq!(sendable(&output), b"[1b2]c");
}

#[test]
fn a_ticket_holds_nothing_up_and_one_that_was_taken_back_is_not_owed() {
    let mut output = ReplyBuffer { gives_tickets: true, ..ReplyBuffer::default() };
    output.begin();
    let first = output.reserve_for_write(9);
    output.begin();
    output.reserve();
    output.rewind();
    output.buffer().push(b'a');
    assert_eq!((sendable(&output), output.pending_replies()), (b":1\r\na".into(), 1));
    output.fill(first, b"b".to_vec().into());
    assert_eq!((sendable(&output), output.pending_replies()), (b":1\r\na>3\r\n+ticket\r\n:1\r\nb".into(), 0));
    assert_eq!(output.unanswered_writes(), 0);
}

proptest! {
    /// Each step has a command of some pieces, each of them text or pending; a pending reply to fill; and the
    /// number of bytes that the socket takes.
    #[test]
    fn every_byte_goes_out_once_and_in_order_however_little_the_socket_takes(
        steps in prop::collection::vec(
            (prop::collection::vec((any::<bool>(), 1..9000usize), 0..4), any::<usize>(), 0..20_000usize), 0..60),
    ) {
        let mut output = ReplyBuffer::default();
        let mut pending = Vec::new();
        let mut all = Vec::new();
        let mut sent = Vec::new();
        for (pieces, choice, room) in steps {
            output.begin();
            for (is_pending, length) in pieces {
                let bytes: Vec<u8> = (all.len()..all.len() + length).map(|at| (at % 251) as u8).collect();
                all.extend_from_slice(&bytes);
                if is_pending {
                    pending.push((output.reserve(), bytes));
                } else {
                    output.buffer().extend(bytes);
                }
            }
            if let Some(index) = choice.checked_rem(pending.len()) {
                let (reply_id, bytes) = pending.swap_remove(index);
                output.fill(reply_id, in_pieces(&bytes));
            }
            let taken: Vec<u8> = sendable(&output).into_iter().take(room).collect();
            output.consume(taken.len());
            sent.extend(taken);
        }
        for (reply_id, bytes) in pending {
            output.fill(reply_id, bytes.into());
        }
        let rest = sendable(&output);
        prop_assert_eq!(output.bytes(), rest.len());
        output.consume(rest.len());
        prop_assert!([sent, rest].concat() == all && output.kept_bytes() == 0);
    }
}
