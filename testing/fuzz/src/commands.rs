//! Generates commands from templates of the protocol's grammar, and mutates them word by word.

use liana_model::cluster::{Edit, NodeSpec, Topology};
use liana_model::token::Token;
use liana_model::token_keys::TokenKey;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::mutation::{mutate_bytes, number, pick};

pub type Words = Vec<Vec<u8>>;

/// Defines the link types that [`word`] draws.
pub const DEFINE_TYPES: &[u8] =
    b"LINK.DEFINE a\nLINK.DEFINE b\nLINK.DEFINE f INVERSE f\nLINK.DEFINE l INVERSE m\n";

/// Templates of commands. A word in lower case is a placeholder, which [`command`] or [`word`] fills in.
pub const GRAPH_COMMANDS: &[&str] = &[
    "OBJ.GET id read",
    "LINK.COUNT id type read",
    "LINK.RANGE id type n n read",
    "LINK.TIMERANGE id type n n n read",
    "LINK.PAGE id type n id n read",
    "LINK.GET id type id id id read",
    "LINK.REVRANGE id type n n read",
    "LINK.REVPAGE id type n id n read",
    "LINK.SINCE id type n n read",
    "READ items read",
    "PLAN steps read",
    "OBJ.ADD name data write",
    "OBJ.ADD name data HOME r0 write",
    "OBJ.ADD name data NEAR id write",
    "OBJ.NEWID write",
    "OBJ.NEWID NEAR id write",
    "OBJ.PUT id name data write",
    "OBJ.PUT id name data IFVERSION n write",
    "OBJ.UPDATE id data write",
    "OBJ.MERGE id data write",
    "OBJ.DEL id write",
    "LINK.ADD id type id write",
    "LINK.ADD id type n TIME n DATA data write",
    "LINK.ADD id type id NX write",
    "LINK.ADD id type n TIME n KEEP n write",
    "LINK.INCR id type id n write",
    "LINK.CHECK id type id EXISTS write",
    "LINK.CHECK id type id ABSENT write",
    "OBJ.CHECK id EXISTS write",
    "OBJ.CHECK id ABSENT write",
    "OBJ.CHECK id VERSION n write",
    "LINK.ADD id type id LIMIT n write",
    "LINK.ADD id type id NX LIMIT 2 write",
    "OBJ.PUT id type data TTL n write",
    "OBJ.ADD type data TTL n write",
    "LINK.DEL id type id write",
    "LINK.RETYPE id type id type write",
    "LINK.CLEAR id type write",
    "LINK.REPLACE id type 2 id n data n n data write",
    "LINK.REPLACE id type n write",
    "OBJ.PURGE id write",
    "XREAD STREAMS stream position",
    "XREAD COUNT n BLOCK n STREAMS changes:0 changes:1 position position",
    "XRANGE stream bound bound COUNT n",
];
pub const OTHER_COMMANDS: &[&str] = &[
    "LINK.DEFINE name",
    "LINK.DEFINE name INVERSE type",
    "LINK.TYPES",
    "OBJ.SCAN type cursor",
    "OBJ.SCAN type 0 COUNT n PART n n",
    "LINK.SCAN type 0 COUNT n",
    "MULTI",
    "EXEC",
    "DISCARD",
    "WATCH id",
    "PING",
    "ECHO data",
    "HELLO n AUTH name data SETNAME name",
    "HELLO n",
    "HELLO 3",
    "CLIENT TICKETS",
    "CLIENT ABSENCES",
    "CLIENT SLACK 3000",
    "CLIENT LOAD 0",
    "CLIENT UNORDERED",
    "AUTH data",
    "AUTH name data",
    "AUTH name",
    "CLIENT SETINFO name data",
    "SELECT n",
    "COMMAND DOCS",
    "INFO",
    "TOPOLOGY",
    "CLUSTER SLOTS r0",
    "CLUSTER SLOTS",
    "CLUSTER SHARDS",
    "CLUSTER NODES",
    "CLUSTER KEYSLOT {1}x",
    "COMMAND INFO read",
    "LOCATE id",
    "SESSION.MERGE token token",
    "XINFO STREAM stream",
    "XRANGE stream - +",
    "CONFIG.GET",
    "CONFIG.SET config",
    "SHARD.ARRIVED n n",
    "SHARD.READVIEW n",
    "OUTBOX.DRAIN n n",
    "SHARD.PAUSE n 1",
    "SHARD.FENCE n 1 n",
    "OBJ.DEL id FENCE 1 n",
    "OBJ.PUT id name data KEEPTYPE FENCE n n write",
    "LINK.ADD id type id FENCE 1 n write",
    "LINK.ADD id type id IFLINK n n write",
    "LINK.DEFINE name NUMBER n",
    "SHARD.WATCH n id type id",
    "SHARD.HISTORY n",
    "SHARD.HISTORY n BESIDE n",
    "SHARD.HISTORY n BESIDE n n",
    "SHARD.HISTORY n LINK id type id",
    "SHARD.LOAD n n STATUS",
    "SHARD.LOAD n n BEGIN n",
    "SHARD.LOAD n n STAGE n n",
    "SHARD.LOAD n n ABANDON",
    "SHARD.SETTLE n",
    "SHARD.SETTLE n FORMAT n",
    "SHARD.WATCH n n",
    "OBJ.DEL n WATCHED n",
    "SHARD.CHANGES n n",
    "SHARD.OPENCUT n n",
    "SHARD.READCUT n n n",
    "SHARD.SCAN n n 0 PURGED",
    "SHARD.RESERVE n id",
    "SHARD.REPLICAS n",
    "SHARD.SCAN n view cursor",
    "SHARD.SCAN n view cursor REPLICA r0-leader-1 DIGEST",
];
const READ_ITEMS: &[&str] = &[
    "OBJ id",
    "COUNT id type",
    "RANGE id type n n",
    "TIMERANGE id type n n n",
    "PAGE id type n id n",
    "LINK id type id",
    "REVRANGE id type n n",
    "REVPAGE id type n id n",
    "SINCE id type n n",
];
/// Most of these return links, so that a later ref to one is valid.
const STEPS: &[&str] = &[
    "RANGE id type 0 n",
    "OBJ ref",
    "COUNT ref type",
    "RANGE ref type 0 n",
    "QUIET RANGE ref type n n",
    "TIMERANGE ref type n n n",
    "PAGE ref type n id n",
    "LINK ref type id",
    "REVRANGE ref type n n",
    "SINCE ref type n n",
    "LINK id type ref",
    "QUIET LINK id type ref",
    "MERGE ref type n id n",
    "QUIET MERGE ref type n id n",
];
const READ_OPTIONS: &[&str] = &[
    "",
    "",
    "",
    "SESSION token",
    "MAXAGE n",
    "UPTO n",
    "LOAD n",
    "PRIORITY n",
    "FRESH",
    "ATOMIC",
    "ATOMIC FRESH WATERMARKS",
    "SESSION token MAXAGE n ATOMIC",
    "FRESH MAXAGE n SESSION token",
];
const WRITE_OPTIONS: &[&str] =
    &["", "", "SESSION token", "ONCE name", "PRIORITY n", "ONCE data SESSION token", "ISOLATED"];
const JSON: &[&str] =
    &["{}", "null", "[1,2]", r#"{"a":1e400}"#, r#"{"a":{"b":null},"a":2}"#, r#"{"\ud800":1}"#];

/// Draws one of the templates, and fills in its placeholders.
pub fn command(random: &mut SmallRng, templates: &[&str], topology: &Topology) -> Words {
    let mut words = Words::new();
    for part in pick(random, templates).split_whitespace() {
        match part {
            "read" => words.extend(command(random, READ_OPTIONS, topology)),
            "write" => words.extend(command(random, WRITE_OPTIONS, topology)),
            "items" => {
                let most = if random.random_ratio(1, 200) { 1100 } else { 8 };
                (0..random.random_range(1..most))
                    .for_each(|_| words.extend(command(random, READ_ITEMS, topology)))
            }
            "steps" => {
                words.extend(command(random, &["RANGE id type 0 n", "QUIET RANGE id type 0 9"], topology));
                let most = if random.random_ratio(1, 50) { 40 } else { 5 };
                for earlier in 1..random.random_range(1..most) {
                    let mut step = command(random, STEPS, topology);
                    step.iter_mut()
                        .filter(|word| *word == b"ref")
                        .for_each(|word| *word = reference(random, earlier));
                    words.extend(step);
                }
                words.extend(command(random, &["", "VERSIONS"], topology));
            }
            _ => words.push(word(random, part, topology)),
        }
    }
    words
}

/// Draws a whole block, which is usually of writes alone or of reads alone, so that it is not refused.
pub fn block(random: &mut SmallRng, topology: &Topology) -> Vec<Words> {
    let options = pick(random, &[" write", " write", " write", " read", ""]);
    let templates: Vec<_> =
        GRAPH_COMMANDS.iter().copied().filter(|template| template.ends_with(options)).collect();
    let length =
        if random.random_ratio(1, 100) { random.random_range(990..1010) } else { random.random_range(0..6) };
    // A long block of every kind of write would always have a bad command.
    let templates = if length > 6 {
        vec![pick(random, &["LINK.ADD id l n", "LINK.ADD id l n ISOLATED"])]
    } else {
        templates
    };
    let mut commands = vec![vec![b"MULTI".to_vec()]];
    commands.extend((0..length).map(|_| command(random, &templates, topology)));
    commands.push(vec![b"EXEC".to_vec()]);
    commands
}

fn reference(random: &mut SmallRng, earlier_steps: usize) -> Vec<u8> {
    let step = if random.random() { earlier_steps } else { random.random_range(1..=earlier_steps) };
    let part =
        if random.random() { String::new() } else { format!(":{}:{}", number(random), number(random)) };
    format!("@{step}{part}").into_bytes()
}

fn word(random: &mut SmallRng, part: &str, topology: &Topology) -> Vec<u8> {
    let text = match part {
        "id" if random.random_ratio(9, 10) => random.random_range(0..4).to_string(),
        "id" | "n" => number(random).to_string(),
        "type" if random.random_ratio(1, 50) => "undefined".into(),
        "type" => pick(random, &["a", "b", "f", "l", "m"]).into(),
        "name" => format!("n{}", random.random_range(0..5)),
        "config" => return next_config(random, topology),
        "view" => random.random_range(0..60).to_string(),
        "cursor" if random.random() => "0".into(),
        "cursor" => [(); 4].map(|()| number(random).to_string()).join(":"),
        "stream" => format!("changes:{}", random.random_range(0..3)),
        "position" | "bound" if random.random() => pick(random, &["0", "$", "-", "+", "(0"]).into(),
        "position" => format!("{}-{}", number(random), number(random)),
        "bound" => format!("{}{}", pick(random, &["", "("]), number(random)),
        "token" => forged_token(random).encode(topology, |_| Default::default(), &TokenKey::FOR_TESTS),
        "data" => match random.random_range(0..200) {
            0 => "x".repeat(pick(random, &[65_536, 65_537, 300_000])),
            1 => r#"{"a":"#.repeat(70) + "1" + &"}".repeat(70),
            2 => "[".repeat(20_000),
            3..60 => "x".repeat(random.random_range(0..3000)),
            _ => pick(random, JSON).into(),
        },
        keyword => keyword.into(),
    };
    text.into_bytes()
}

/// Draws a cluster config with a node added or replaced, and sometimes with nonsense in its numbers.
fn next_config(random: &mut SmallRng, topology: &Topology) -> Vec<u8> {
    let like = pick(random, topology.nodes());
    let own = |address: Option<String>| address.map(|_| "new:1".into());
    let new = NodeSpec {
        name: "new".into(),
        http: "new:2".into(),
        peer: own(like.peer),
        client: own(like.client),
        ..like
    };
    let edits = [Edit::Add(new), Edit::Remove(random.random_range(0..topology.nodes().len()) as u16)];
    let edited = topology.edited(&edits[..random.random_range(1..3)]).ok().flatten();
    let mut config = edited.as_ref().unwrap_or(topology).encode();
    for _ in 0..random.random_range(0..3) {
        let numbers: Vec<_> = (1..config.len())
            .filter(|&at| config[at].is_ascii_digit() && b":[,".contains(&config[at - 1]))
            .collect();
        let at = pick(random, &numbers);
        config.splice(at..=at, number(random).to_string().into_bytes());
    }
    config
}

/// Draws a token for shards and versions that may never have existed. Whoever has stolen the key can sign such
/// a token.
pub fn forged_token(random: &mut SmallRng) -> Token {
    let mut token = Token::default();
    let most = pick(random, &[3, 3, 3, 80]);
    (0..random.random_range(0..most)).for_each(|_| token.cover(number(random) as u16, number(random)));
    token
}

/// Drops, swaps, repeats or replaces words, or mutates the bytes of one word. It may leave no word at all.
pub fn mutate_command(random: &mut SmallRng, words: &mut Words, topology: &Topology) {
    if words.is_empty() || random.random_ratio(1, 50) {
        words.clear();
        return;
    }
    let at = random.random_range(0..words.len());
    let other = random.random_range(0..words.len());
    match random.random_range(0..6) {
        0 => words.truncate(at + 1),
        1 if words.len() > 1 => _ = words.remove(at),
        2 => words.swap(at, other),
        3 => words.insert(at, words[other].clone()),
        4 => _ = words.splice(at..=at, command(random, GRAPH_COMMANDS, topology).into_iter().skip(1)),
        _ => mutate_bytes(random, &mut words[at]),
    }
}

/// Encodes the words as a well-formed RESP array.
pub fn frame(words: &Words) -> Vec<u8> {
    let mut bytes = format!("*{}\r\n", words.len()).into_bytes();
    for word in words {
        bytes.extend([format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat());
    }
    bytes
}
