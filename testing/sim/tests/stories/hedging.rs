//! Runs the Rust client's hedging policy against followers that stall and fall behind at random.

use liana_client::hedging::{Budget, Known, Monitor, Progress, RETRIES_BEFORE_FRESH, Shown, TICK, Versions};
use liana_follower::ClientId;
use liana_model::cluster::{ClusterSpec, Role, Survive};
use liana_model::command::{ObjectEdit, Operation};
use liana_model::{Id, Key, Map, NodeId, Version};
use liana_sim::clients::{CommandId, Options, Read, Reply};
use liana_sim::history::Value;
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, Micros};

use crate::fixtures::{get, put, save};

const FOLLOWERS: usize = 3;
const IDS: Id = 6;
const USER: usize = 0;

/// One read by the application, and the commands that are in flight for it.
struct Call {
    read: Read,
    /// The lowest version that the call may return: that of the client's newest answer when the call began,
    /// or of the user's last write.
    min_version: Version,
    commands: Vec<(usize, CommandId)>,
    discards: u8,
    before_fresh: Known,
}

struct HedgingClient {
    connections: Vec<ClientId>,
    progress: [Progress; FOLLOWERS],
    /// Every command that has no reply yet, with its follower.
    unanswered: Vec<(usize, CommandId)>,
    monitor: Monitor,
    budget: Budget,
    versions: Versions,
    calls: Vec<Call>,
    /// For each id, the true version of the newest answer that the client has returned.
    returned: Map<Id, Version>,
    hedges: u32,
    discards: u32,
}

impl HedgingClient {
    fn new(connections: Vec<ClientId>) -> HedgingClient {
        HedgingClient {
            connections,
            progress: Default::default(),
            unanswered: Vec::new(),
            monitor: Monitor::new(FOLLOWERS),
            budget: Default::default(),
            versions: Default::default(),
            calls: Vec::new(),
            returned: Map::default(),
            hedges: 0,
            discards: 0,
        }
    }

    fn healthy_from(&self, first: usize) -> usize {
        let mut followers = (first..first + FOLLOWERS).map(|at| at % FOLLOWERS);
        followers.find(|&at| !self.monitor.advice(at).avoid).expect("at most half are avoided")
    }

    fn send(&mut self, follower: usize, read: Read, cluster: &mut Cluster) -> (usize, CommandId) {
        self.progress[follower].sent += 1;
        let command_id = cluster.send_read(self.connections[follower], read);
        self.unanswered.push((follower, cluster.keep_reply(command_id)));
        (follower, command_id)
    }

    fn begin(&mut self, id: Id, session: Option<usize>, cluster: &mut Cluster) {
        let min_version = match session {
            Some(user) => cluster.clients.observations.sessions[user].min_versions.of(Key::object(id)),
            None => self.returned.get(&id).copied().unwrap_or(0),
        };
        let read = Read { options: Options { session, ..Options::default() }, ..get(id) };
        self.budget.note_reads(1);
        let command = self.send(self.healthy_from(id as usize), read.clone(), cluster);
        self.calls.push(Call {
            read,
            min_version,
            commands: vec![command],
            discards: 0,
            before_fresh: Known::default(),
        });
    }

    fn tick(&mut self, cluster: &mut Cluster) {
        for (follower, command_id) in std::mem::take(&mut self.unanswered) {
            match cluster.clients.kept_replies[&command_id].clone() {
                Some(reply) => self.take_reply((follower, command_id), &reply, cluster),
                None => self.unanswered.push((follower, command_id)),
            }
        }
        self.monitor.tick(|at| Progress {
            is_awaited: self.unanswered.iter().any(|it| it.0 == at),
            ..self.progress[at]
        });
        for at in 0..self.calls.len() {
            let (last, _) = *self.calls[at].commands.last().expect("a call has a command");
            if self.monitor.advice(last).hedge && self.budget.try_hedge(1) {
                let hedge = self.send(self.healthy_from(last), self.calls[at].read.clone(), cluster);
                self.calls[at].commands.push(hedge);
                self.hedges += 1;
            }
        }
        for follower in 0..FOLLOWERS {
            // Simulated clients have no `PING`, and any read serves as well.
            if self.monitor.advice(follower).ping {
                self.send(follower, get(1), cluster);
            }
        }
    }

    fn take_reply(&mut self, command: (usize, CommandId), reply: &Reply, cluster: &mut Cluster) {
        self.progress[command.0].replied += 1;
        let Some(at) = self.calls.iter().position(|call| call.commands.contains(&command)) else { return };
        let mut call = self.calls.swap_remove(at);
        let id = call.read.items[0].0.id;
        let Some(shown) = shown(reply) else { return };
        let version = if let Shown::Version(version) = shown { Some(version) } else { None };
        let outcome = match call.read.options.fresh {
            true => self.versions.admit_fresh(id, shown, command.0 as u64, call.before_fresh),
            false => self.versions.admit(id, shown, command.0 as u64),
        };
        let Err(older) = outcome else { return self.check_returned(id, version, call.min_version, cluster) };
        self.discards += 1;
        call.discards += 1;
        call.read.options.fresh = call.discards > RETRIES_BEFORE_FRESH;
        call.before_fresh = self.versions.known(id);
        call.commands =
            vec![self.send(self.healthy_from(older.follower as usize), call.read.clone(), cluster)];
        self.calls.push(call);
    }

    /// An absent object has no version, so it is taken for the earliest absence that `min_version` allows.
    fn check_returned(&mut self, id: Id, version: Option<Version>, min_version: Version, cluster: &Cluster) {
        let mut states =
            cluster.model.items.states(Key::object(id)).iter().filter(|state| state.version >= min_version);
        let state = states
            .find(|state| version.map_or(matches!(state.value, Value::Nothing), |it| it == state.version));
        let state =
            state.unwrap_or_else(|| panic!("object {id} went back from {min_version} to {version:?}"));
        let newest = self.returned.entry(id).or_default();
        *newest = state.version.max(*newest);
    }
}

fn shown(reply: &Reply) -> Option<Shown> {
    match (reply, reply.parts()) {
        (Reply::Nil, _) => Some(Shown::Nil),
        (_, [Reply::Integer(version), Reply::Nil, _]) => Some(Shown::AbsentAt(*version)),
        (_, [Reply::Integer(version), ..]) => Some(Shown::Version(*version)),
        _ => None,
    }
}

/// The first `dating` followers date their absences. Returns how many reads were hedged, and how many answers were discarded.
fn read_among_faults(seed: u64, dating: usize) -> Checked<(u32, u32)> {
    let mut random = fastrand::Rng::with_seed(seed);
    let spec = ClusterSpec::uniform(1, 1, FOLLOWERS + 1, Survive::Nothing);
    let mut cluster = Cluster::ready(Setup { spec, ..Setup::standard(1, Survive::Nothing) })?;
    let mut followers: Vec<NodeId> = cluster.world.tier(Role::Follower);
    let writer = cluster.connect(followers.pop().expect("there is one more than the client uses"));
    let mut client =
        HedgingClient::new(followers.iter().map(|&follower| cluster.connect(follower)).collect());
    for &connection in &client.connections[..dating] {
        cluster.clients.date_absences(connection, &mut cluster.world);
    }
    for step in 0..2000 {
        if step % 100 == 0 {
            followers.iter().for_each(|&follower| cluster.world.resume(follower));
            cluster.world.reconnect_all();
            cluster.world.isolate(&[followers[random.usize(..FOLLOWERS)]]);
        } else if step % 100 == 50 {
            cluster.world.pause(followers[random.usize(..FOLLOWERS)]);
        }
        let id = random.u64(1..=IDS);
        let delete = Operation::Object { id, if_version: None, edit: ObjectEdit::Delete };
        if step % 5 == 0
            && let Some(write) = cluster
                .model
                .registry
                .register(if random.u8(..4) == 0 { delete } else { put(id, step) }, false)
        {
            cluster.send_write(writer, write, Some(USER));
        }
        client.begin(random.u64(1..=IDS), (random.u8(..50) == 0).then_some(USER), &mut cluster);
        cluster.run_for(TICK.as_micros() as Micros)?;
        client.tick(&mut cluster);
    }
    Ok((client.hedges, client.discards))
}

#[test]
fn a_hedging_client_sees_its_own_writes_and_never_goes_back() -> Checked {
    for seed in 0..30 {
        let (hedges, discards) = read_among_faults(seed, 0)?;
        assert!(
            hedges > 0 && discards > 0,
            "seed {seed} hedged {hedges} reads, and discarded {discards} answers"
        );
    }
    Ok(())
}

/// During an upgrade, only some followers date their absences.
#[test]
fn a_hedging_client_never_goes_back_however_many_followers_date_absences() -> Checked {
    for seed in 0..30 {
        let (hedges, discards) = read_among_faults(seed, 1 + seed as usize % FOLLOWERS)?;
        assert!(hedges > 0 && discards > 0, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_client_that_has_only_seen_an_object_absent_discards_it_from_a_follower_that_is_behind() -> Checked {
    let spec = ClusterSpec::uniform(1, 1, 2, Survive::Nothing);
    let mut cluster = Cluster::ready(Setup { spec, ..Setup::standard(1, Survive::Nothing) })?;
    let [current, behind] = [1, 2];
    save(&mut cluster, behind, put(1, "old"))?;
    cluster.read(behind, get(1))?;
    cluster.world.isolate(&[behind]);
    save(&mut cluster, current, Operation::Object { id: 1, if_version: None, edit: ObjectEdit::Delete })?;

    let mut versions = Versions::default();
    for (follower, is_admitted) in [(current, true), (behind, false)] {
        let reply = cluster.call(follower, |cluster, client| {
            cluster.clients.date_absences(client, &mut cluster.world);
            cluster.send_read(client, get(1))
        })?;
        let shown = shown(&reply).expect("both followers answer");
        assert_eq!(versions.admit(1, shown, follower.into()).is_ok(), is_admitted, "{shown:?}");
    }
    Ok(())
}
