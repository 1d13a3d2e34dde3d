//! The C ABI, called as a careless client would. `clients/conformance` tests what transactions
//! mean.

#![allow(unsafe_code, reason = "these tests call the C functions")]

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::io::Read;
use std::os::fd::FromRawFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;
use std::{env, fs, ptr};

use proptest::prelude::*;
use tempfile::TempDir;
use tessel::blocking::Tessel;
use tessel::{Dynamic, NodeOptions};
use tessel_ffi::abi::*;

/// A value, or the kind of an error.
type Reply = Result<Dynamic, String>;

macro_rules! request {
    ($($item:expr),*) => { Dynamic::Array(vec![$(Dynamic::from($item.clone())),*]) };
}

const NIL: Dynamic = Dynamic::Nil;

/// A client of a node in this process.
struct Client {
    number: u64,
    tokens: Cell<u64>,
    replies: RefCell<HashMap<u64, Reply>>,
    _node: (Tessel, TempDir),
}

impl Client {
    fn connect() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let options = NodeOptions::new(folder.path()).listen("127.0.0.1:0");
        let node = Tessel::open_with(options).unwrap();
        let (number, address) = (tessel_client().cast_unsigned(), node.address().unwrap());
        let (tokens, replies) = Default::default();
        let client = Self { number, tokens, replies, _node: (node, folder) };
        client.ask(request!["connect", NIL, address]).unwrap();
        client
    }

    /// Submits a request, and returns its token.
    fn start(&self, request: Dynamic) -> u64 {
        let token = self.tokens.replace(self.tokens.get() + 1);
        let (length, reply) = submit(self.number, token, &pack(&request));
        if length > 0 {
            self.replies.borrow_mut().insert(token, unpack(&reply));
        }
        token
    }

    fn finish(&self, token: u64) -> Reply {
        let mut buffer = vec![0; TESSEL_MIN_BUFFER];
        while !self.replies.borrow().contains_key(&token) {
            let length = unsafe { tessel_next(self.number, buffer.as_mut_ptr(), buffer.len(), 1) };
            let Some(mut frames) = buffer.get(..usize::try_from(length).unwrap()) else {
                buffer.resize(length as usize, 0);
                continue;
            };
            while let Some(header) = frames.split_off(..12) {
                let length = u32::from_le_bytes(header[8..].try_into().unwrap()) as usize;
                let token = u64::from_le_bytes(header[..8].try_into().unwrap());
                let reply = unpack(frames.split_off(..length).unwrap());
                assert_eq!(self.replies.borrow_mut().insert(token, reply), None, "a second reply");
            }
        }
        self.replies.borrow()[&token].clone()
    }

    fn ask(&self, request: Dynamic) -> Reply {
        self.finish(self.start(request))
    }

    /// Starts a transaction, and returns its token and its first scope.
    fn begin(&self) -> (u64, Dynamic) {
        let call = self.start(request!["begin", NIL]);
        (call, self.finish(call).unwrap()[0].clone())
    }

    fn make(&self, kind: &str, content: Dynamic) -> Dynamic {
        let (call, scope) = self.begin();
        let handle = self.ask(request!["new", call, scope, kind, NIL, content]).unwrap();
        assert!(submit(0, 0, &pack(&request!["hold", handle])).0 > 0);
        assert_eq!(self.ask(request!["end", call, scope, "returned"]), Ok(NIL));
        handle
    }

    fn read(&self, verb: &str, handle: &Dynamic) -> Dynamic {
        let (call, scope) = self.begin();
        let value = self.ask(request![verb, call, scope, handle]).unwrap();
        self.ask(request!["end", call, scope, "abandoned"]).unwrap();
        value
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        tessel_close(self.number);
    }
}

fn submit(client: u64, token: u64, request: &[u8]) -> (i64, [u8; TESSEL_MIN_BUFFER]) {
    let mut reply = [0; TESSEL_MIN_BUFFER];
    let (from, to) = (request.as_ptr(), reply.as_mut_ptr());
    (unsafe { tessel_submit(client, token, from, request.len(), to, reply.len()) }, reply)
}

fn pack(value: &Dynamic) -> Vec<u8> {
    let mut bytes = Vec::new();
    rmpv::encode::write_value(&mut bytes, value).unwrap();
    bytes
}

fn unpack(mut bytes: &[u8]) -> Reply {
    let reply = rmpv::decode::read_value(&mut bytes).unwrap();
    reply[0].as_str().map_or(Ok(reply[1].clone()), |kind| Err(kind.into()))
}

fn error(kind: &str) -> Reply {
    Err(kind.into())
}

#[test]
fn the_header_is_up_to_date() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config::from_file(root.join("cbindgen.toml")).unwrap();
    let builder = cbindgen::Builder::new().with_config(config);
    let mut header = Vec::new();
    builder.with_src(root.join("src/abi/mod.rs")).generate().unwrap().write(&mut header);
    let path = root.join("include/tessel.h");
    if env::var_os("UPDATE_HEADER").is_some() {
        fs::write(&path, &header).unwrap();
    }
    assert_eq!(fs::read_to_string(path).unwrap(), String::from_utf8(header).unwrap());
}

#[test]
fn bad_buffers_and_unknown_clients_are_statuses() {
    let (request, mut reply) = (pack(&request!["hosts"]), [0; TESSEL_MIN_BUFFER]);
    let (from, to, room) = (request.as_ptr(), reply.as_mut_ptr(), reply.len());
    unsafe {
        assert_eq!(tessel_submit(0, 1, ptr::null(), 9, to, room), TESSEL_BAD_BUFFER);
        assert_eq!(tessel_submit(0, 1, from, 7, ptr::null_mut(), room), TESSEL_BAD_BUFFER);
        assert_eq!(tessel_submit(0, 1, from, 7, to, 3), TESSEL_BAD_BUFFER);
        assert_eq!(tessel_next(1, ptr::null_mut(), room, 1), TESSEL_BAD_BUFFER);
        assert_eq!(tessel_submit(u64::MAX, 1, from, 7, to, room), TESSEL_NO_CLIENT);
        assert_eq!(tessel_next(u64::MAX, to, room, 1), TESSEL_NO_CLIENT);
    }
    assert_eq!(tessel_descriptor(u64::MAX), TESSEL_NO_CLIENT);
    assert_eq!(tessel_close(0), TESSEL_NO_CLIENT);
}

#[test]
fn a_loss_is_given_once_for_each_type_that_may_hold_it() {
    let record =
        |fields: &[&str]| Dynamic::Map(fields.iter().map(|&it| (it.into(), 1.into())).collect());
    let stored = Dynamic::Array(vec![record(&["a", "b"]), record(&["a", "b"]), 0.1.into()]);
    let again = Dynamic::Array(vec![record(&["a"]), record(&["a"]), 0.1f32.into()]);
    let records = Dynamic::from_iter([1, 7, 1, 8, 5, 7]);
    let request = vec!["losses".into(), pack(&stored).into(), pack(&again).into(), records];
    let (_, reply) = submit(0, 0, &pack(&Dynamic::Array(request)));
    let dropped =
        |owner: u8| vec![owner.into(), false.into(), "drop the stored field \"b\"".into()];
    let rounded = vec![Dynamic::Nil, true.into(), "round the stored 0.1 to 32 bits".into()];
    let expected = [dropped(7), dropped(8), rounded].map(Dynamic::Array);
    assert_eq!(unpack(&reply), Ok(Dynamic::Array(expected.into())));
}

#[test]
fn stale_and_invented_numbers_are_misuse() {
    let client = Client::connect();
    let (call, scope) = client.begin();
    assert_eq!(client.ask(request!["retry", 999, scope]), error("Misuse"));
    assert_eq!(client.ask(request!["end", call, 999, "returned"]), error("Misuse"));
    assert_eq!(unpack(&submit(client.number, call, &pack(&request!["begin"])).1), error("Misuse"));
    assert_eq!(client.ask(request!["end", call, scope, "returned"]), Ok(NIL));
    assert_eq!(client.ask(request!["end", call, scope, "returned"]), error("Misuse"));

    let ask = |request| unpack(&submit(0, 0, &pack(&request)).1);
    let hold = ask(request!["hold", client.make("counter", 1.into())]).unwrap();
    assert_eq!(ask(request!["release", hold]), Ok(NIL));
    assert_eq!(ask(request!["release", hold]), error("Misuse"));
}

#[test]
fn a_body_that_returns_with_an_operation_running_applies_nothing() {
    let client = Client::connect();
    let (source, target) = (client.make("counter", 5.into()), client.make("counter", 0.into()));
    // The take may be answered before the body ends, and the body then has the right to commit.
    let outcome = (0..5).find_map(|transfers| {
        let (call, scope) = client.begin();
        client.ask(request!["counter.add", call, scope, target, 1]).unwrap();
        let take = client.start(request!["counter.take", call, scope, source, 1]);
        let ended = client.ask(request!["end", call, scope, "returned"]);
        client.finish(take).is_err().then_some((ended, transfers))
    });
    let (ended, transfers) = outcome.expect("five round trips all beat a function call");
    assert_eq!(ended, error("Misuse"));
    assert_eq!(client.read("counter.get", &target), transfers.into());
}

#[test]
fn an_operation_that_a_failed_branch_left_running_changes_nothing() {
    let client = Client::connect();
    let counter = client.make("counter", 50.into());
    // The take may be answered before the branch ends, so this is tried several times.
    for _ in 0..20 {
        let (call, scope) = client.begin();
        let branch = client.ask(request!["branch", call, scope]).unwrap();
        let take = client.start(request!["counter.take", call, branch, counter, 1]);
        let left = client.ask(request!["leave", call, branch, "failed", "if_failed"]);
        assert_eq!(left, Ok(true.into()));
        _ = client.finish(take);
        assert_eq!(client.ask(request!["end", call, scope, "returned"]), Ok(NIL));
    }
    assert_eq!(client.read("counter.get", &counter), 50.into());
}

#[test]
fn a_body_that_uses_an_outer_scope_inside_a_branch_cannot_commit() {
    let client = Client::connect();
    let (counter, (call, scope)) = (client.make("counter", 0.into()), client.begin());
    let branch = client.ask(request!["branch", call, scope]).unwrap();
    assert_eq!(client.ask(request!["counter.add", call, scope, counter, 1]), error("Misuse"));
    client.ask(request!["counter.add", call, branch, counter, 1]).unwrap();
    client.ask(request!["leave", call, branch, "returned", "if_retried"]).unwrap();
    assert_eq!(client.ask(request!["end", call, scope, "returned"]), error("Misuse"));
    assert_eq!(client.read("counter.get", &counter), 0.into());
}

#[test]
fn a_body_that_breaks_a_rule_fails_though_an_operation_has_retried() {
    let client = Client::connect();
    let empty = client.make("counter", 0.into());
    for outcome in ["unawaited", "returned"] {
        // Only a call that parks reaches this limit.
        let call = client.start(request!["begin", 60]);
        let scope = client.finish(call).unwrap()[0].clone();
        if outcome == "returned" {
            let branch = client.ask(request!["branch", call, scope]).unwrap();
            assert_eq!(client.ask(request!["counter.add", call, scope, empty, 1]), error("Misuse"));
            client.ask(request!["leave", call, branch, "returned", "never"]).unwrap();
        }
        assert_eq!(client.ask(request!["counter.take", call, scope, empty, 1]), error("Retry"));
        assert_eq!(client.ask(request!["end", call, scope, outcome]), error("Misuse"));
    }
}

#[test]
fn a_reply_that_does_not_fit_is_delivered_later() {
    let (client, large) = (Client::connect(), Dynamic::from("x".repeat(100_000)));
    let (call, scope) = client.begin();
    let var = client.ask(request!["new", call, scope, "var", NIL, large]).unwrap();
    assert_eq!(client.ask(request!["var.read", call, scope, var]), Ok(large));
}

#[test]
fn a_deadline_passes_while_no_thread_waits_for_replies() {
    let client = Client::connect();
    let descriptor = i32::try_from(tessel_descriptor(client.number)).unwrap();
    let mut watched = unsafe { UnixStream::from_raw_fd(descriptor) };
    watched.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    // This thread has run the client's I/O while it waited to connect, and now stops doing so.
    let call = client.start(request!["begin", 1]);
    let scope = client.finish(call).unwrap()[0].clone();
    let wait = client.start(request!["name.wait_for", call, scope, "absent"]);
    watched.read_exact(&mut [0]).unwrap();
    assert!(client.finish(wait).is_err());
    let end = client.start(request!["end", call, scope, "failed"]);
    if !client.replies.borrow().contains_key(&end) {
        watched.read_exact(&mut [0]).unwrap();
    }
    assert_eq!(client.finish(end), error("Timeout"));
}

#[test]
fn closing_answers_every_request_and_then_frees_the_client() {
    let client = Client::connect();
    let mut socket = unsafe { UnixStream::from_raw_fd(tessel_descriptor(client.number) as i32) };
    let empty = client.make("counter", 0.into());
    let park = |_| {
        let (call, scope) = client.begin();
        assert_eq!(client.ask(request!["counter.take", call, scope, empty, 1]), error("Retry"));
        client.start(request!["end", call, scope, "failed"])
    };
    let parked: Vec<_> = (0..100).map(park).collect();
    assert_eq!(tessel_close(client.number), 0);
    assert!(parked.into_iter().all(|token| client.finish(token) == error("Closed")));
    assert!(socket.read_to_end(&mut Vec::new()).unwrap() > 0);
    let mut buffer = [0; TESSEL_MIN_BUFFER];
    let next = unsafe { tessel_next(client.number, buffer.as_mut_ptr(), buffer.len(), 1) };
    assert_eq!((next, tessel_close(client.number)), (TESSEL_NO_CLIENT, TESSEL_NO_CLIENT));
}

#[test]
fn no_sequence_of_requests_causes_a_panic_or_goes_unanswered() {
    let client = Client::connect();
    let kinds =
        ["var", "counter", "bag", "map", "chan", "mvar", "bounded_bag", "timer", "work_queue"];
    let handles = kinds.map(|kind| client.make(kind, 2.into())).to_vec();
    let verbs = "end leave branch retry is_over new read_many cancel var.read var.write bag.put \
        bag.take counter.take map.insert map.page chan.fork mvar.put name.register name.lookup \
        hold element describe delay export import resolve bag.put_later bounded-bag.put \
        timer.arm timer.reschedule timer.due work-queue.put work-queue.claim dead_letters";
    let words = "returned failed unawaited abandoned if_retried if_failed array counters queue \
        spread_map spread_array";
    let argument = prop_oneof![
        prop::sample::select(handles),
        prop::sample::select(words.split(' ').collect::<Vec<_>>()).prop_map(Dynamic::from),
        prop::sample::select(vec![0, 1, -1, i64::MAX, i64::MIN]).prop_map(Dynamic::from),
        any::<f64>().prop_map(Dynamic::from),
        (prop::sample::select(vec!["at", "after"]), any::<f64>())
            .prop_map(|(base, seconds)| request![base, seconds]),
        prop::collection::vec(0..3_u32, 0..3).prop_map(Dynamic::from_iter),
        Just(NIL),
    ];
    let verb = prop::sample::select(verbs.split_whitespace().collect::<Vec<_>>());
    let request = (verb, 1..4_u64, prop::collection::vec(argument, 0..4));
    proptest!(|(requests in prop::collection::vec(request, 0..12))| {
        let (call, _) = client.begin();
        let mut tokens = Vec::new();
        for (verb, scope, arguments) in requests {
            let plain = Dynamic::Array([vec![verb.into()], arguments.clone()].concat());
            prop_assert_ne!(unpack(&submit(0, 0, &pack(&plain)).1), error("Internal"));
            let head = vec![verb.into(), call.into(), scope.into()];
            tokens.push(client.start(Dynamic::Array([head, arguments].concat())));
        }
        client.ask(request!["cancel", call]).unwrap();
        for token in tokens {
            prop_assert_ne!(client.finish(token), error("Internal"));
        }
    });
}

proptest! {
    #[test]
    fn garbage_is_an_error(bytes in prop::collection::vec(any::<u8>(), 0..60), depth in 0..3000) {
        let bytes = [vec![0x91; depth as usize], bytes].concat();
        let reply = unpack(&submit(0, 0, &bytes).1);
        prop_assert!(reply == error("Misuse") || reply == error("BadValue"), "{reply:?}");
    }
}

#[test]
fn a_call_may_have_any_token() {
    let client = Client::connect();
    client.tokens.set(u64::MAX - 100);
    let var = client.make("var", 7.into());
    assert_eq!(client.read("var.read", &var), 7.into());
}
