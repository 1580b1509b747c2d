//! A stock Redis client, with commands written as they are typed.

use redis::{Cmd, Connection, FromRedisValue, RedisResult};

use super::{PATIENCE, eventually, obtain};

/// id2, time and data.
pub type Link = (u64, u64, String);
/// Version, count and links.
pub type List = (u64, u64, Vec<Link>);
/// Result, version and token.
pub type Written = (u64, u64, String);

/// How many commands are sent before any answer is read.
const DEPTH: usize = 5000;

pub struct Client(Connection);

fn command(text: &str) -> Cmd {
    let mut command = Cmd::new();
    command.arg(text.split_whitespace().collect::<Vec<_>>());
    command
}

impl Client {
    /// Waits for the follower to listen.
    #[track_caller]
    pub fn connect(address: &str) -> Client {
        Client::open(redis::Client::open(format!("redis://{address}")).unwrap())
    }

    /// Over TLS, and without logging in.
    #[track_caller]
    pub fn connect_securely(address: &str, authority: &std::path::Path) -> Client {
        let trust = redis::TlsCertificates { client_tls: None, root_cert: std::fs::read(authority).ok() };
        Client::open(redis::Client::build_with_tls(format!("rediss://{address}"), trust).unwrap())
    }

    #[track_caller]
    fn open(client: redis::Client) -> Client {
        let connection = obtain("a connection", || client.get_connection().ok());
        connection.set_read_timeout(Some(PATIENCE)).unwrap();
        Client(connection)
    }

    pub fn attempt<T: FromRedisValue>(&mut self, text: &str) -> RedisResult<T> {
        command(text).query(&mut self.0)
    }

    #[track_caller]
    pub fn call<T: FromRedisValue>(&mut self, text: &str) -> T {
        self.attempt(text).expect(text)
    }

    /// The code of the error that the command must get.
    #[track_caller]
    pub fn refusal(&mut self, text: &str) -> String {
        self.attempt::<redis::Value>(text).expect_err(text).code().expect("an error reply").to_owned()
    }

    #[track_caller]
    pub fn write(&mut self, text: &str) -> Written {
        self.call(text)
    }

    /// Sends a write that is safe to repeat, until it is acknowledged.
    #[track_caller]
    pub fn insist(&mut self, text: &str) -> Written {
        obtain(text, || self.attempt(text).ok())
    }

    /// The data of the object that `OBJ.GET ARGUMENTS` finds.
    #[track_caller]
    pub fn data(&mut self, arguments: impl std::fmt::Display) -> Option<String> {
        self.call::<Option<(u64, String, String)>>(&format!("OBJ.GET {arguments}")).map(|(_, _, data)| data)
    }

    /// Waits until a read without options gives the object this data.
    #[track_caller]
    pub fn comes_to_see(&mut self, id: u64, data: &str) {
        let read = format!("OBJ.GET {id}");
        eventually(&format!("{read} gives {data}"), || {
            self.attempt(&read).is_ok_and(|(_, _, found): (u64, String, String)| found == data)
        });
    }

    /// Pipelines the commands, and sends those that were shed again. Answers come in the commands' order.
    #[track_caller]
    pub fn pipeline<T: FromRedisValue>(&mut self, texts: impl IntoIterator<Item = String>) -> Vec<T> {
        let mut exchanges: Vec<(String, Option<T>)> = texts.into_iter().map(|text| (text, None)).collect();
        for batch in exchanges.chunks_mut(DEPTH) {
            eventually("no command is shed", || {
                let mut pipeline = redis::pipe();
                let open: Vec<_> = batch.iter_mut().filter(|(_, answer)| answer.is_none()).collect();
                open.iter().for_each(|(text, _)| _ = pipeline.add_command(command(text)));
                let replies: Vec<RedisResult<T>> = pipeline.ignore_errors().query(&mut self.0).unwrap();
                for ((text, answer), reply) in open.into_iter().zip(replies) {
                    let shed = reply.as_ref().is_err_and(|error| error.code() == Some("OVERLOADED"));
                    *answer = (!shed).then(|| reply.expect(text));
                }
                batch.iter().all(|(_, answer)| answer.is_some())
            });
        }
        exchanges.into_iter().filter_map(|(_, answer)| answer).collect()
    }

    /// Pipelines writes, and gives their results.
    #[track_caller]
    pub fn load(&mut self, texts: impl IntoIterator<Item = String>) -> Vec<u64> {
        self.pipeline(texts).into_iter().map(|(result, _, _): Written| result).collect()
    }

    /// The HTTP addresses of the nodes with this role, by `TOPOLOGY`.
    pub fn http_of(&mut self, role: &str) -> Vec<String> {
        let nodes: Vec<(String, String, String, Option<String>, String)> = self.call("TOPOLOGY");
        nodes.into_iter().filter(|node| node.1 == role).map(|node| node.4).collect()
    }
}
