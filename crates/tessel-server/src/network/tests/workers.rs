//! Workers' connections, on real sockets.

use socket2::SockAddr;
use tessel_base::ConnId;
use tessel_base::timing::PING_TICK;
use tessel_wire::handshake::Rejection;
use tessel_wire::worker::{FromWorker, Reason, Request, Response, ToWorker};
use tessel_wire::{Format, HostId, RequestId, SessionId, TxId};

use super::*;

pub fn ping(id: u64) -> FromWorker {
    FromWorker { id: RequestId(id), request: Request::Ping }
}

pub fn response(bytes: usize) -> ToWorker {
    ToWorker {
        credits: 1,
        id: RequestId(1),
        clock: Timestamp(1),
        response: Response::Invalid("x".repeat(bytes)),
    }
}

impl Rig {
    fn worker(&mut self) -> (Remote, ConnId) {
        let (remote, greeting) = self.greet(Hello::Worker);
        assert!(matches!(greeting, Greeting::Worker { .. }));
        let Some(Input::WorkerJoined(id, ..)) = self.inputs.pop() else { panic!("no one joined") };
        (remote, id)
    }

    pub fn requests(&self) -> Vec<&FromWorker> {
        let requests = self.inputs.iter().filter_map(|input| match input {
            Input::Worker(_, request) => Some(request),
            _ => None,
        });
        requests.collect()
    }

    pub fn left(&self) -> usize {
        self.count(|input| matches!(input, Input::WorkerLeft(_)))
    }
}

#[test]
fn a_bad_opening_is_told_what_was_wrong() {
    let preamble = frame::preamble();
    let mut rig = Rig::first(&[]);
    for (bytes, complaint) in [
        (b"GET / HTTP/1.1\r\n\r\n".to_vec(), "does not speak"),
        (b"TESSEL\x63\x00".to_vec(), "version 99"),
        ([&preamble[..], &[0xff; 4]].concat(), "over the limit"),
        ([&preamble[..], &framed(&99_u8)].concat(), "could not be decoded"),
    ] {
        let mut remote = rig.connect();
        remote.socket.write_all(&bytes).unwrap();
        let Greeting::Refused(why) = remote.opening(&mut rig) else { panic!("it was let in") };
        assert!(why.to_string().contains(complaint), "{why}");
        remote.expect_close(&mut rig);
    }
    assert!(rig.inputs.is_empty());
    rig.worker();
}

#[test]
fn a_worker_is_told_of_a_host_that_is_out_of_reach_in_words_that_it_knows() {
    let hint = Response::OutOfReach(HostId(2), vec!["there:7400".into()]);
    let older = Response::Unreachable(HostId(2));
    for (format, expected) in [(Format::V0_5, older), (Format::V0_6, hint.clone())] {
        let mut rig = Rig::first(&[]);
        let mut remote = rig.connect();
        let opening = [&b"TESSEL"[..], &format.0.to_le_bytes(), &framed(&Hello::Worker)].concat();
        remote.socket.write_all(&opening).unwrap();
        remote.opening::<Greeting>(&mut rig);
        let Some(Input::WorkerJoined(id, ..)) = rig.inputs.pop() else { panic!("no one joined") };
        rig.network.send_to_worker(id, &ToWorker { response: hint.clone(), ..response(0) });
        assert_eq!(remote.message::<ToWorker>(&mut rig).response, expected);
    }
}

#[test]
fn a_silent_caller_is_turned_away() {
    let mut rig = Rig::first(&[]);
    let mut remote = rig.connect();
    until(|| rig.turn().network.next_timer().is_some());
    rig.network.acceptor.poll(Instant::now() + PATIENCE);
    assert_eq!(remote.opening::<Greeting>(&mut rig), Greeting::Refused(Rejection::Silent));
    remote.expect_close(&mut rig);
}

#[test]
fn a_bad_frame_ends_only_its_own_connection() {
    let mut rig = Rig::first(&[]);
    let (mut bystander, _) = rig.worker();
    for (bytes, complaint) in
        [(framed(&[0xff_u8; 20]), "could not be decoded"), (vec![0, 0, 0, 1], "over the limit")]
    {
        let (mut remote, id) = rig.worker();
        remote.socket.write_all(&bytes).unwrap();
        let ToWorker { response, .. } = remote.message(&mut rig);
        assert!(matches!(&response, Response::Invalid(why) if why.contains(complaint)));
        remote.expect_close(&mut rig);
        assert!(matches!(rig.inputs[..], [Input::WorkerLeft(left)] if left == id));
        rig.inputs.clear();
    }
    bystander.send(&ping(1));
    until(|| rig.turn().requests() == [&ping(1)]);
}

#[test]
fn requests_arrive_whole_however_they_are_cut() {
    let id = TxId::new(Timestamp(1), SessionId(1), []);
    let request = Request::Resolve { id, hosts: vec![HostId(1); 100_000] };
    let requests = [ping(1), FromWorker { id: RequestId(2), request }, ping(3)];
    let mut bytes = Vec::new();
    handshake::put(&Hello::Worker, &mut bytes);
    requests.iter().for_each(|request| frame::put(request, &mut bytes));

    for pause in [Duration::ZERO, PING_TICK] {
        let began = Instant::now();
        let mut rig = Rig::first(&[]);
        let mut remote = rig.connect();
        remote.socket.set_tcp_nodelay(true).unwrap();
        let (start, rest) = bytes.split_at(40);
        for mut piece in start.chunks(1).chain(rest.chunks(40_000)) {
            if piece.len() > 1 {
                std::thread::sleep(pause);
            }
            until(|| {
                piece = &piece[remote.socket.write(piece).unwrap_or(0)..];
                rig.turn();
                piece.is_empty()
            });
        }
        until(|| rig.turn().requests().contains(&&ping(3)));
        // The node adds a ping of its own for each tick that a request spends arriving.
        let (added, sent): (Vec<_>, _) = rig.requests().into_iter().partition(|it| **it == ping(0));
        assert!(sent.into_iter().eq(&requests));
        assert!(PING_TICK * added.len() as u32 <= began.elapsed());
    }
}

#[test]
fn a_local_workers_last_words_are_heard() {
    let mut rig = Rig::first(&[]);
    let (_remote, greeting) = rig.greet(Hello::Worker);
    let Greeting::Worker { socket: Some(name) } = greeting else { panic!("{greeting:?}") };
    // With a response on its way it is the write that finds the worker gone, and otherwise the
    // read.
    for is_owed_a_response in [false, true] {
        rig.inputs.clear();
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None).unwrap();
        socket.connect(&SockAddr::unix(format!("\0{name}")).unwrap()).unwrap();
        let mut remote = Remote::new(socket);
        remote.open(&Hello::Worker);
        remote.opening::<Greeting>(&mut rig);
        let Some(Input::WorkerJoined(id, ..)) = rig.inputs.pop() else { panic!("no one joined") };
        remote.send(&ping(1));
        drop(remote);
        if is_owed_a_response {
            rig.network.send_to_worker(id, &response(1));
        }
        until(|| rig.turn().left() == 1);
        assert!(matches!(rig.inputs[..], [Input::Worker(..), Input::WorkerLeft(_)]));
    }
}

#[test]
fn a_worker_that_does_not_read_is_not_read_from() {
    let mut rig = Rig::first(&[]);
    let (mut remote, id) = rig.worker();
    let large = response(8 << 20);
    (0..3).for_each(|_| rig.network.send_to_worker(id, &large));
    remote.send(&ping(1));
    (0..50).for_each(|_| _ = rig.turn());
    assert!(rig.inputs.is_empty());

    (0..3).for_each(|_| assert!(remote.message::<ToWorker>(&mut rig) == large));
    until(|| rig.turn().requests() == [&ping(1)]);
}

#[test]
fn a_worker_that_is_owed_too_much_is_dropped() {
    let mut rig = Rig::first(&[]);
    let (mut remote, id) = rig.worker();
    let large = response(8 << 20);
    (0..20).for_each(|_| rig.network.send_to_worker(id, &large));
    remote.expect_close(&mut rig);
    assert_eq!(rig.left(), 1);
}

#[test]
fn a_worker_that_is_behind_is_told_to_ask_again_for_large_values_and_is_still_woken() {
    let mut rig = Rig::first(&[]);
    let (mut remote, id) = rig.worker();
    let read = Response::Answers(vec![heavy_answer()]);
    let light = Response::Answers(vec![Answer::Conflict]);
    let wake = |answers| Response::Rerun(Reason::Woken, answers);
    for response in
        [vec![read.clone(); 200], vec![wake(vec![heavy_answer()]), light.clone()]].concat()
    {
        rig.network.send_to_worker(
            id,
            &ToWorker { id: RequestId(1), clock: Timestamp(1), credits: 1, response },
        );
    }
    assert_eq!(rig.turn().left(), 0);
    for due in [vec![read; 8], vec![Response::Later; 192], vec![wake(Vec::new()), light]].concat() {
        assert!(remote.message::<ToWorker>(&mut rig).response == due);
    }
}

fn answer(id: u64, answer: Answer) -> ToWorker {
    ToWorker { id: RequestId(id), response: Response::Answers(vec![answer]), ..response(0) }
}

/// A node with the least budget, which a worker that has yet to read has used up. The kernel takes a part of its answers.
fn short_of_memory() -> (Rig, Remote) {
    let mut rig = Rig::first(&[]);
    rig.network.set_free_memory(0);
    let (hog, id) = rig.worker();
    rig.network.send_to_worker(id, &response(40 << 20));
    (rig, hog)
}

#[test]
fn large_answers_take_turns_once_their_budget_is_used_up_and_others_pass_them() {
    let (mut rig, hog) = short_of_memory();
    let mut readers = [(); 20].map(|()| rig.worker());
    let wake =
        |answers| ToWorker { response: Response::Rerun(Reason::Woken, answers), ..response(0) };
    let light = ToWorker { credits: 7, ..answer(2, Answer::Conflict) };
    for (remote, id) in &mut readers {
        for message in [&answer(1, heavy_answer()), &wake(vec![heavy_answer()]), &light] {
            rig.network.send_to_worker(*id, message);
        }
        assert!(remote.message::<ToWorker>(&mut rig) == wake(Vec::new()));
        assert!(remote.message::<ToWorker>(&mut rig) == light);
    }
    drop(hog);
    // Most readers never ask again, and that holds up no one for long.
    for (place, (remote, id)) in readers.iter_mut().enumerate() {
        let later = ToWorker { id: RequestId(1), response: Response::Later, ..light };
        assert!(remote.message::<ToWorker>(&mut rig) == later);
        if place % 10 == 0 {
            rig.network.send_to_worker(*id, &answer(1, heavy_answer()));
            assert!(remote.message::<ToWorker>(&mut rig) == answer(1, heavy_answer()));
        }
    }
}

#[test]
fn a_worker_that_has_stopped_reading_is_dropped_once_another_waits_for_its_memory() {
    let (mut rig, _hog) = short_of_memory();
    let (mut remote, id) = rig.worker();
    rig.network.send_to_worker(id, &answer(1, heavy_answer()));
    assert!(remote.message::<ToWorker>(&mut rig).response == Response::Later);
    assert_eq!(rig.left(), 1);
}

#[test]
fn a_flood_from_one_worker_does_not_keep_another_waiting() {
    let mut rig = Rig::first(&[]);
    let ((mut loud, _), (mut quiet, _)) = (rig.worker(), rig.worker());
    let flood = framed(&ping(0)).repeat(1 << 20);
    let flooded = loud.socket.write(&flood).unwrap() / framed(&ping(0)).len();
    quiet.send(&ping(1));
    until(|| rig.turn().requests().contains(&&ping(1)));
    assert!(rig.requests().len() < flooded);
}
