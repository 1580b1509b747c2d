//! Takes backups during random purges, retypes, blocks and writes of links, and judges each restored graph.
//!
//! Each client plays *episodes*: a few writes, one after another, to ids that nothing else uses. A backup must hold the
//! result of some of an episode's commands, in their order, which include all that were acknowledged before it began. A
//! block is one command, and so is a purge with all its deletes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use fastrand::Rng;

use crate::backup_cut::refuse_marked;
use crate::harness::{Client, DevCluster, List, TIMEOUT, TestEnv, Written, editing_proxy, wait_for};

const REGIONS: [&str; 3] = ["a", "b", "c"];
const CLIENTS: u64 = 48;
const BACKUPS: u64 = 4;
const COMMANDS_PER_EPISODE: usize = 7;
/// Each type is its own inverse, so a link is named by its lower id, its higher id and its type.
const KINDS: [&str; 2] = ["friend", "foe"];
type LinkKey = (u64, u64, &'static str);

#[derive(Clone, Debug)]
enum Write {
    Put(u64),
    /// The id is known once the write is acknowledged.
    Add(u64),
    Link(LinkKey),
    Unlink(LinkKey),
    Retype(LinkKey),
    Clear(u64, &'static str),
    Purge(u64),
}

#[derive(Debug)]
struct Command {
    /// Without the retypes that have found nothing.
    writes: Vec<Write>,
    sent: Instant,
    acknowledged: Instant,
}

#[derive(Debug)]
struct Episode {
    ids: [u64; 3],
    commands: Vec<Command>,
}

/// An item's data is the number of the command that wrote it. A link also says whether a purge has yet to delete it.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Graph {
    objects: BTreeMap<u64, usize>,
    links: BTreeMap<LinkKey, (usize, bool)>,
}

fn other_kind(kind: &str) -> &'static str {
    KINDS[usize::from(kind == KINDS[0])]
}

fn links_between([a, b, c]: [u64; 3]) -> Vec<LinkKey> {
    [(a, b), (a, c), (b, c)].into_iter().flat_map(|(low, high)| KINDS.map(|kind| (low, high, kind))).collect()
}

impl Write {
    fn text(&self, data: usize, random: &mut Rng) -> String {
        let mut name = |&(low, high, kind): &LinkKey| match random.bool() {
            true => format!("{low} {kind} {high}"),
            false => format!("{high} {kind} {low}"),
        };
        match self {
            Write::Put(id) => format!("OBJ.PUT {id} user {data}"),
            Write::Add(region) => format!("OBJ.ADD user {data} HOME {}", REGIONS[*region as usize]),
            Write::Link(link) => format!("LINK.ADD {} DATA {data}", name(link)),
            Write::Unlink(link) => format!("LINK.DEL {}", name(link)),
            Write::Retype(link) => format!("LINK.RETYPE {} {}", name(link), other_kind(link.2)),
            Write::Clear(id, kind) => format!("LINK.CLEAR {id} {kind}"),
            Write::Purge(id) => format!("OBJ.PURGE {id}"),
        }
    }
}

impl Graph {
    fn apply(&mut self, write: &Write, data: usize) {
        match *write {
            Write::Put(id) | Write::Add(id) => _ = self.objects.insert(id, data),
            Write::Link(link) => _ = self.links.insert(link, (data, false)),
            Write::Unlink(link) => _ = self.links.remove(&link),
            Write::Retype(link @ (low, high, kind)) => {
                let moved = self.links.remove(&link);
                self.links.extend(moved.map(|(data, _)| ((low, high, other_kind(kind)), (data, false))));
            }
            Write::Clear(id, kind) => self.doom(id, &[kind]),
            Write::Purge(id) => {
                self.objects.remove(&id);
                self.doom(id, &KINDS);
            }
        }
    }

    fn doom(&mut self, id: u64, kinds: &[&str]) {
        for (&(low, high, kind), (_, is_doomed)) in &mut self.links {
            *is_doomed |= (id == low || id == high) && kinds.contains(&kind);
        }
    }
}

impl Episode {
    fn play(db: &mut Client, first_id: u64, option: &str, random: &mut Rng) -> Episode {
        let ids = [first_id, first_id + 1, first_id + 2];
        let links = links_between(ids);
        let link_write = |random: &mut Rng| {
            [Write::Link, Write::Unlink, Write::Retype, Write::Retype][random.usize(..4)](
                links[random.usize(..6)],
            )
        };
        let mut commands: Vec<Command> = Vec::new();
        for number in 0..COMMANDS_PER_EPISODE {
            let id = ids[random.usize(..3)];
            let over_cleared = match commands.last().map(|command| &command.writes[..]) {
                Some(&[Write::Clear(id, kind)]) => {
                    let of_id = links.iter().filter(|link| (link.0 == id || link.1 == id) && link.2 != kind);
                    of_id.copied().nth(random.usize(..2))
                }
                _ => None,
            };
            let writes = match random.u8(..10) {
                0..=6 if over_cleared.is_some() => Vec::from_iter(over_cleared.map(Write::Retype)),
                _ if number == 0 => {
                    links.iter().copied().map(Write::Link).chain(ids.map(Write::Put)).collect()
                }
                0 => vec![Write::Purge(id)],
                1..=4 => vec![Write::Clear(id, KINDS[random.usize(..2)])],
                5..=6 => {
                    vec![Write::Put(id), Write::Add(random.u64(..3)), link_write(random), link_write(random)]
                }
                _ => vec![link_write(random)],
            };
            commands.push(Episode::send(
                db,
                writes,
                number,
                &format!("ONCE {first_id}-{number}{option}"),
                random,
            ));
        }
        Episode { ids, commands }
    }

    fn send(db: &mut Client, writes: Vec<Write>, number: usize, options: &str, random: &mut Rng) -> Command {
        let texts =
            Vec::from_iter(writes.iter().map(|write| format!("{} {options}", write.text(number, random))));
        let sent = Instant::now();
        let replies: Vec<Written> = match &texts[..] {
            [text] => vec![db.write_with_retries(text)],
            texts => wait_for("the block is made", || db.block(texts).ok()),
        };
        let as_made = |(write, (result, ..)): (Write, Written)| match write {
            Write::Add(_) => Some(Write::Add(result)),
            Write::Retype(_) if result == 0 => None,
            write => Some(write),
        };
        let writes = writes.into_iter().zip(replies).filter_map(as_made).collect();
        Command { writes, sent, acknowledged: Instant::now() }
    }

    /// What a backup may hold, if its cut was taken between these two moments.
    fn possible_graphs(&self, (began, ended): (Instant, Instant)) -> BTreeSet<Graph> {
        let mut graphs = BTreeSet::from([Graph::default()]);
        for (number, command) in self.commands.iter().enumerate().filter(|(_, command)| command.sent < ended)
        {
            let without =
                if command.acknowledged < began { std::mem::take(&mut graphs) } else { graphs.clone() };
            for mut graph in without {
                command.writes.iter().for_each(|write| graph.apply(write, number));
                graphs.insert(graph);
            }
        }
        let finish_purges = |mut graph: Graph| {
            graph.links.retain(|_, (_, is_doomed)| !*is_doomed);
            graph
        };
        graphs.into_iter().map(finish_purges).collect()
    }

    fn read(&self, db: &mut Client) -> Graph {
        let writes = self.commands.iter().flat_map(|command| &command.writes);
        let added = writes.filter_map(|write| if let Write::Add(id) = write { Some(*id) } else { None });
        let objects =
            added.chain(self.ids).filter_map(|id| Some((id, db.data(id)?.parse().unwrap()))).collect();
        let read_link = |link @ (low, high, kind): LinkKey| {
            let (_, _, data) = db.call::<List>(&format!("LINK.GET {low} {kind} {high}")).2.pop()?;
            Some((link, (data.parse().unwrap(), false)))
        };
        Graph { objects, links: links_between(self.ids).into_iter().filter_map(read_link).collect() }
    }
}

/// Delays the shards' views by different times. Returns two moments that enclose the cut.
fn back_up(env: &TestEnv, number: u64) -> (Instant, Instant) {
    let moments = Arc::new(Mutex::new((None, None)));
    let noted = moments.clone();
    let mut random = Rng::with_seed(number);
    let mut passes_at = BTreeMap::new();
    let delay = move |commands: String| {
        let (began, ended) = &mut *noted.lock().unwrap();
        if commands.contains("SHARD.OPENCUT") {
            began.get_or_insert_with(Instant::now);
        }
        if ["SHARD.OPENCUT", "SHARD.READVIEW"].iter().any(|name| commands.contains(name)) {
            *ended = None;
        } else if commands.contains("SHARD.SCAN") {
            ended.get_or_insert_with(Instant::now);
        }
        let mut pieces = commands.split("SHARD.");
        let first = pieces.next().unwrap_or_default().to_owned();
        pieces.fold(first, |text, piece| {
            let opens_view = piece.starts_with("OPENCUT") || piece.starts_with("READVIEW");
            let command = piece.split('*').next().unwrap_or_default();
            let mut delay =
                || Duration::from_millis(if opens_view && random.bool() { random.u64(..150) } else { 0 });
            let is_late = *passes_at.entry(command.to_owned()).or_insert_with(|| Instant::now() + delay())
                > Instant::now();
            if !is_late {
                passes_at.remove(command);
            }
            if is_late { text + "SHARD.X" + &piece[1..] } else { text + "SHARD." + piece }
        })
    };
    let proxy = editing_proxy(env.address(), delay, refuse_marked);
    let mut tool = env.spawn(&format!("backup --connect {proxy} copy-{number}"));
    assert!(tool.wait().success(), "{}", tool.output());
    let (began, ended) = *moments.lock().unwrap();
    (began.unwrap(), ended.unwrap())
}

#[test]
fn a_backup_during_random_writes_holds_a_possible_graph() {
    back_up_during_random_writes("");
}

#[test]
fn so_does_one_during_isolated_blocks() {
    back_up_during_random_writes(" ISOLATED");
}

/// Every write has the `option`.
fn back_up_during_random_writes(option: &str) {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &REGIONS, 20, "--followers 1 --threads 1");
    KINDS.iter().for_each(|kind| dev.client("a").call::<()>(&format!("LINK.DEFINE {kind} INVERSE {kind}")));
    let done = &AtomicBool::new(false);
    let play = |client: u64, mut db: Client| {
        let (began, mut random) = (Instant::now(), Rng::with_seed(client));
        let goes_on = |_: &u64| !done.load(Relaxed) && began.elapsed() < TIMEOUT;
        let first_ids = (client << 32..).step_by(3).take_while(goes_on);
        Vec::from_iter(first_ids.map(|first_id| Episode::play(&mut db, first_id, option, &mut random)))
    };
    let (cuts, episodes) = std::thread::scope(|scope| {
        let clients = (1..=CLIENTS).map(|client| (client, dev.client(REGIONS[client as usize % 3])));
        let players = Vec::from_iter(clients.map(|(client, db)| scope.spawn(move || play(client, db))));
        std::thread::sleep(Duration::from_secs(1));
        let cuts = Vec::from_iter((0..BACKUPS).map(|number| back_up(&env, number)));
        done.store(true, Relaxed);
        (cuts, Vec::from_iter(players.into_iter().flat_map(|player| player.join().unwrap())))
    });

    for (number, cut) in cuts.into_iter().enumerate() {
        let address = format!("127.0.0.1:{}", env.port + 40);
        let _server =
            env.spawn(&format!("serve --data restored-{number} --port {}", env.port + 40)).await_ready();
        env.run(&format!("restore --connect {address} copy-{number}"));
        let mut restored = Client::connect(&address);
        for episode in &episodes {
            let graph = episode.read(&mut restored);
            assert!(episode.possible_graphs(cut).contains(&graph), "{cut:?} gave {graph:?} of {episode:?}");
        }
    }
}
