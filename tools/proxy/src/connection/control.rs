//! Answers the commands about the connection itself, which must never reach a link.

use liana_protocol::resp::{
    CONNECTION_LEASE, ClientAttribute, ClientRequest, Code, Control, NO_CLIENT_CACHING, Reply,
};

use super::Connection;
use super::input::Step;
use super::login::Hello;
use crate::upstream::Upstream;

impl Connection {
    pub(super) fn take_control(
        &mut self,
        words: &[&[u8]],
        control: Control,
        upstream: &mut Upstream,
    ) -> Step {
        let ok = |reply: &mut Reply| _ = reply.status("OK");
        match control {
            // These change the form of later replies, or who may have them.
            Control::Hello(..) | Control::Auth(_) | Control::Absences if !self.queue.is_empty() => {
                return Step::Waits;
            }
            Control::Hello(protocol, login, name) => {
                self.log_in(login, Some(Hello { protocol, name: name.map(Vec::from) }), upstream)
            }
            Control::Auth(login) => self.log_in(Some(login), None, upstream),
            Control::Ping => self.reply(upstream, |reply| _ = reply.status("PONG")),
            Control::Echo(message) => self.reply(upstream, |reply| _ = reply.bulk(message)),
            // A client that accepts tickets also accepts replies that need none, and one that asks for less order accepts more.
            Control::NoOp
            | Control::Tickets
            | Control::Unordered
            | Control::OrderGroup(_)
            | Control::Slack(_) => self.reply(upstream, ok),
            Control::Absences
            | Control::PinLoad(_)
            | Control::Wrote(..)
            | Control::Client(ClientRequest::Set(..) | ClientRequest::Lease) => {
                self.apply_setting(&control, upstream);
                self.reply(upstream, ok);
            }
            Control::Quit => {
                self.reply(upstream, ok);
                return Step::Ends;
            }
            Control::Caching => {
                self.refuse(&Code::Err.because(NO_CLIENT_CACHING), upstream);
                return Step::Ends;
            }
            Control::Multi => {
                self.block = Some(Box::default());
                self.reply(upstream, ok);
            }
            Control::Exec => self.refuse(&Code::Err.because("EXEC without MULTI"), upstream),
            Control::Discard => self.refuse(&Code::Err.because("DISCARD without MULTI"), upstream),
            Control::Client(ClientRequest::GetName) => {
                let name = self.name.clone();
                self.reply(upstream, |reply| {
                    _ = if name.is_empty() { reply.nil() } else { reply.bulk(name) }
                });
            }
            Control::Client(ClientRequest::Id) => {
                let id = self.client_id;
                self.reply(upstream, |reply| _ = reply.integer(id));
            }
            // A client checks this on each new connection, which must not wait for a follower that has just frozen.
            Control::Info if matches!(words, [_, section] if section.eq_ignore_ascii_case(b"region")) => {
                let info = format!("# Region\r\nregion:{}\r\n", upstream.followers.directory.region);
                self.reply(upstream, |reply| _ = reply.bulk(info));
            }
            Control::Client(ClientRequest::List(_))
            | Control::SlowLog(_)
            | Control::Command(_)
            | Control::Info
            | Control::LinkTypes
            | Control::Topology
            | Control::Cluster(_)
            | Control::Locate(_)
            | Control::MergeTokens(_)
            | Control::Replicas(_)
            | Control::ClusterConfig => return self.forward(words, upstream),
        }
        Step::Taken
    }

    fn apply_setting(&mut self, setting: &Control, upstream: &mut Upstream) {
        match *setting {
            Control::Absences => self.dates_absences = true,
            Control::PinLoad(load) => self.pinned_load = Some(load),
            Control::Wrote(shard, version) => {
                self.own_writes.cover(shard, version);
                if let Some(link) = self.private_link {
                    upstream.links[link].has_own_writes = false;
                }
            }
            Control::Client(ClientRequest::Set(ClientAttribute::Name, name)) => self.name = name.into(),
            Control::Client(ClientRequest::Lease) => {
                self.lease_ends_at = self.intake.arrived_at + CONNECTION_LEASE;
                self.trust_input();
            }
            _ => {}
        }
    }
}
