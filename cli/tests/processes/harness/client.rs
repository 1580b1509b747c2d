//! A stock Redis client, with commands written as a user would type them into `redis-cli`.

use redis::{Cmd, Connection, FromRedisValue, RedisResult};

use super::{TIMEOUT, eventually, wait_for};

/// A link's id2, time and data.
pub type Link = (u64, u64, String);
/// A list's version, count and links.
pub type List = (u64, u64, Vec<Link>);
/// A write's result, version and token.
pub type Written = (u64, u64, String);

/// How many commands are sent before any answer is read.
const PIPELINE_DEPTH: usize = 5000;

/// One connection to a follower.
pub struct Client(Connection);

fn command(text: &str) -> Cmd {
    let mut command = Cmd::new();
    command.arg(text.split_whitespace().collect::<Vec<_>>());
    command
}

impl Client {
    /// Connects, and retries until the follower listens.
    #[track_caller]
    pub fn connect(address: &str) -> Client {
        Client::open(redis::Client::open(format!("redis://{address}")).unwrap())
    }

    /// Connects over TLS, and does not log in.
    #[track_caller]
    pub fn connect_securely(address: &str, authority: &std::path::Path) -> Client {
        let trust = redis::TlsCertificates { client_tls: None, root_cert: std::fs::read(authority).ok() };
        Client::open(redis::Client::build_with_tls(format!("rediss://{address}"), trust).unwrap())
    }

    #[track_caller]
    fn open(client: redis::Client) -> Client {
        let connection = wait_for("a connection", || client.get_connection().ok());
        connection.set_read_timeout(Some(TIMEOUT)).unwrap();
        Client(connection)
    }

    /// Sends a command that may fail.
    pub fn try_call<T: FromRedisValue>(&mut self, text: &str) -> RedisResult<T> {
        command(text).query(&mut self.0)
    }

    /// Sends a command that must succeed.
    #[track_caller]
    pub fn call<T: FromRedisValue>(&mut self, text: &str) -> T {
        self.try_call(text).expect(text)
    }

    /// Sends a command that must fail, and returns the error's code.
    #[track_caller]
    pub fn error_code(&mut self, text: &str) -> String {
        self.try_call::<redis::Value>(text).expect_err(text).code().expect("an error reply").to_owned()
    }

    /// Sends a write that must succeed at the first attempt.
    #[track_caller]
    pub fn write(&mut self, text: &str) -> Written {
        self.call(text)
    }

    /// Sends a write that is safe to repeat, until it is acknowledged.
    #[track_caller]
    pub fn write_with_retries(&mut self, text: &str) -> Written {
        wait_for(text, || self.try_call(text).ok())
    }

    /// Returns the data of the object that `OBJ.GET ARGUMENTS` finds.
    #[track_caller]
    pub fn data(&mut self, arguments: impl std::fmt::Display) -> Option<String> {
        self.call::<Option<(u64, String, String)>>(&format!("OBJ.GET {arguments}")).map(|(_, _, data)| data)
    }

    /// Waits until a read without options returns this data for the object.
    #[track_caller]
    pub fn await_data(&mut self, id: u64, data: &str) {
        let read = format!("OBJ.GET {id}");
        eventually(&format!("{read} gives {data}"), || {
            self.try_call(&read).is_ok_and(|(_, _, found): (u64, String, String)| found == data)
        });
    }

    /// Sets an object to 1 MiB of one letter.
    #[track_caller]
    pub fn put_a_megabyte(&mut self, id: u64, letter: &str) {
        self.write_with_retries(&format!("OBJ.PUT {id} large {}", letter.repeat(1 << 20)));
    }

    /// Pipelines the commands, and resends those that were shed. Answers come in the commands' order.
    #[track_caller]
    pub fn pipeline<T: FromRedisValue>(&mut self, texts: impl IntoIterator<Item = String>) -> Vec<T> {
        let mut exchanges: Vec<(String, Option<T>)> = texts.into_iter().map(|text| (text, None)).collect();
        for batch in exchanges.chunks_mut(PIPELINE_DEPTH) {
            eventually("no command is shed", || {
                let mut pipeline = redis::pipe();
                let unanswered: Vec<_> = batch.iter_mut().filter(|(_, answer)| answer.is_none()).collect();
                for (text, _) in &unanswered {
                    pipeline.add_command(command(text));
                }
                let replies: Vec<RedisResult<T>> = pipeline.ignore_errors().query(&mut self.0).unwrap();
                for ((text, answer), reply) in unanswered.into_iter().zip(replies) {
                    let shed = reply.as_ref().is_err_and(|error| error.code() == Some("OVERLOADED"));
                    if !shed {
                        *answer = Some(reply.expect(text));
                    }
                }
                batch.iter().all(|(_, answer)| answer.is_some())
            });
        }
        exchanges.into_iter().filter_map(|(_, answer)| answer).collect()
    }

    /// Pipelines the commands between `MULTI` and `EXEC`, and returns the reply to `EXEC`.
    pub fn block<T: FromRedisValue>(
        &mut self,
        texts: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> RedisResult<T> {
        let mut pipeline = redis::pipe();
        pipeline.add_command(command("MULTI"));
        for text in texts {
            pipeline.add_command(command(text.as_ref()));
        }
        pipeline.add_command(command("EXEC"));
        let mut replies: Vec<redis::Value> = pipeline.ignore_errors().query(&mut self.0)?;
        Ok(T::from_redis_value(replies.pop().expect("EXEC has a reply").extract_error()?)?)
    }

    /// Pipelines writes, and returns their results.
    #[track_caller]
    pub fn write_all(&mut self, texts: impl IntoIterator<Item = String>) -> Vec<u64> {
        self.pipeline(texts).into_iter().map(|(result, _, _): Written| result).collect()
    }

    /// Returns the HTTP addresses that `TOPOLOGY` lists for the nodes with this role.
    pub fn http_addresses(&mut self, role: &str) -> Vec<String> {
        let nodes: Vec<(String, String, String, Option<String>, String)> = self.call("TOPOLOGY");
        nodes.into_iter().filter(|node| node.1 == role).map(|node| node.4).collect()
    }
}
