//! Stands between a tool and a follower, so that a test can act at an exact step of the tool.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread::spawn;

/// Returns an address of the follower, at which the commands and the replies are edited as they pass. They must be text.
pub fn editing_proxy(
    follower: String,
    edit_commands: impl FnMut(String) -> String + Send + 'static,
    edit_replies: fn(String) -> String,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    // The tool asks for the followers' addresses, and must be told the proxy's.
    let [real, own] = [&follower, &address].map(|it| format!("${}\r\n{it}\r\n", it.len()));
    let edit_commands = Arc::new(Mutex::new(edit_commands));
    spawn(move || {
        for tool in listener.incoming().flatten() {
            let server = TcpStream::connect(&follower).unwrap();
            let (real, own, edit_commands) = (real.clone(), own.clone(), edit_commands.clone());
            pass_on(&server, &tool, move |replies| edit_replies(replies.replace(&real, &own)));
            pass_on(&tool, &server, move |commands| edit_commands.lock().unwrap()(commands));
        }
    });
    address
}

fn pass_on(from: &TcpStream, to: &TcpStream, edit: impl Fn(String) -> String + Send + 'static) {
    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
    spawn(move || {
        let mut buffer = [0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            _ = match str::from_utf8(&buffer[..length]) {
                Ok(text) => to.write_all(edit(text.into()).as_bytes()),
                Err(_) => to.write_all(&buffer[..length]),
            };
        }
    });
}
