//! Blocking questions to one particular node.
//!
//! The library is not used here, because it would move on to another node if this one were silent.
//! A probe has to report that silence.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use tessel_tls::Stream;
use tessel_wire::frame::{self, FrameError};
use tessel_wire::handshake::{self, Greeting, Hello, Rejection};
use tessel_wire::limits::FRAME_BYTES;
use tessel_wire::reclaim::{Holder, Residence, Why};
use tessel_wire::status::NodeStatus;
use tessel_wire::worker::{FromWorker, Request, Response, ToWorker};
use tessel_wire::{
    ClusterId, Format, HostId, NodeId, Predecessor, PredecessorId, Priority, Query, RequestId,
    Role, SessionId, VarId,
};

/// How many variables one request asks about. The node commits nothing while it looks them up.
const RESIDENCES: usize = 64;

/// A member of a cluster, and where to find it. Each call fails with a phrase that says why.
#[derive(Clone, Copy, Debug)]
pub struct Probe<'a> {
    /// `host:port`.
    pub address: &'a str,
    /// The cluster that the node there must be in.
    pub cluster: ClusterId,
    /// The node that must be there.
    pub node: NodeId,
    /// The time limit for each step.
    pub timeout: Duration,
}

impl Probe<'_> {
    /// The node's report, which leaves out the connection that asked for it.
    pub fn status(self) -> Result<NodeStatus, String> {
        let mut line = self.open().map_err(in_plain_words)?;
        let mut status = match line.ask(Request::Status).map_err(in_plain_words)? {
            Response::Status(status) => *status,
            other => return Err(format!("it answered {other:?}")),
        };
        if let Ok(Response::Headroom(headroom)) = line.ask(Request::Headroom) {
            status.headroom = headroom;
        }
        if let Ok(Response::Awaited(awaited)) = line.ask(Request::Awaited) {
            status.activity.awaited = awaited;
        }
        if let Ok(Response::Load(load)) = line.ask(Request::Load) {
            status.load = Some(*load);
        }
        if let Ok(Response::Slowness(slowness)) = line.ask(Request::Slowness) {
            status.slowness = *slowness;
        }
        // A report without these could pass for a healthy one.
        if status.release.newest >= Format::V0_6 {
            match line.ask(Request::Laggards).map_err(in_plain_words)? {
                Response::Laggards(laggards) => status.laggards = laggards,
                other => return Err(format!("it answered {other:?}")),
            }
        }
        status.gateway.workers = status.gateway.workers.saturating_sub(1);
        Ok(status)
    }

    /// Orders the node's replica of `host` to stop waiting for `gone`.
    pub fn stop_waiting(self, host: HostId, gone: NodeId) -> Result<(), String> {
        self.ask(Request::Override { host, gone }).map(drop).map_err(in_plain_words)
    }

    /// Tells the node that these of its predecessors, if any, have stopped. Returns those that still
    /// keep it from taking an override.
    pub fn predecessors(self, stopped: &[PredecessorId]) -> Result<Vec<Predecessor>, String> {
        match self.ask(Request::Stopped(stopped.into())).map_err(in_plain_words)? {
            Response::Predecessors(processes) => Ok(processes),
            other => Err(format!("it answered {other:?}")),
        }
    }

    /// Whether the node can get a read from `host`, which only a leader with a majority answers.
    pub fn reaches(self, host: HostId) -> bool {
        let (priority, queries) = (Priority::default(), vec![(host, Query::ConfirmedRead(vec![]))]);
        let response = self.ask(Request::Query { priority, attempt: 1, queries });
        matches!(response, Ok(Response::Answers(_)))
    }

    /// Orders the node to found its replica of a joiner's `host`, and returns its report.
    pub fn found(self, host: HostId) -> Result<NodeStatus, String> {
        match self.ask(Request::Found(host)).map_err(in_plain_words)? {
            Response::Status(status) => Ok(*status),
            other => Err(format!("it answered {other:?}")),
        }
    }

    /// What the node knows of why a variable is kept.
    pub fn why(self, var: VarId) -> Result<Why, String> {
        match self.ask(Request::Why(var)).map_err(in_plain_words)? {
            Response::Why(why) => Ok(*why),
            other => Err(format!("it answered {other:?}")),
        }
    }

    /// Whether each variable is live, dormant or gone, if this node leads its host and no
    /// undecided commit creates it.
    pub fn residences(self, vars: &[VarId]) -> Result<Vec<Option<Residence>>, String> {
        let (mut line, mut all) = (self.open().map_err(in_plain_words)?, Vec::new());
        for few in vars.chunks(RESIDENCES) {
            match line.ask(Request::Residences(few.into())).map_err(in_plain_words)? {
                Response::Residences(residences) => all.extend(residences),
                other => return Err(format!("it answered {other:?}")),
            }
        }
        Ok(all)
    }

    /// A page of the node's unheard workers, from the session `first` on. The node must know format 0.5.
    pub fn unheard(self, first: SessionId) -> Result<Vec<Holder>, String> {
        match self.ask(Request::Unheard(first)).map_err(in_plain_words)? {
            Response::Reclaiming(Some(progress)) => Ok(progress.unheard),
            Response::Reclaiming(None) => Err("a host has not looked for garbage yet".into()),
            other => Err(format!("it answered {other:?}")),
        }
    }

    /// Gives orders whose answers say nothing.
    pub fn order(self, mut orders: impl Iterator<Item = Request>) -> Result<(), String> {
        let mut line = self.open().map_err(in_plain_words)?;
        orders.try_for_each(|order| line.ask(order).map(drop)).map_err(in_plain_words)
    }

    /// Connects, for more than one question.
    pub fn open(self) -> io::Result<Line> {
        let identity = tessel_tls::identity().map_err(io::Error::other)?;
        let stream = Stream::new(self.connect()?, identity);
        let mut line = Line { stream, input: Vec::new(), timeout: self.timeout };
        line.put(|out| handshake::put(&Hello::Worker, out))?;
        if let Greeting::Refused(why) = line.receive(|input| handshake::take(input, FRAME_BYTES))? {
            return Err(io::Error::other(why));
        }
        match line.response()? {
            Response::Welcome(from) if (from.cluster, from.node) == (self.cluster, self.node) => {}
            _ => return Err(io::Error::other("another node has taken its address")),
        }
        Ok(line)
    }

    fn ask(self, request: Request) -> io::Result<Response> {
        self.open()?.ask(request)
    }

    fn connect(self) -> io::Result<TcpStream> {
        let stream = crate::call::connect(self.address, self.timeout)?;
        stream.set_read_timeout(Some(self.timeout))?;
        stream.set_write_timeout(Some(self.timeout))?;
        Ok(stream)
    }
}

/// A worker's connection to one node, with one request open at a time.
pub struct Line {
    stream: Stream,
    input: Vec<u8>,
    timeout: Duration,
}

impl Line {
    /// Sends a request, and waits for its response.
    pub fn ask(&mut self, request: Request) -> io::Result<Response> {
        self.send(request)?;
        self.response()
    }

    /// Sends a request.
    pub fn send(&mut self, request: Request) -> io::Result<()> {
        self.put(|out| frame::put(&FromWorker { id: RequestId(1), request }, out))
    }

    /// Waits for the response. A response that rejects the request becomes an error.
    pub fn response(&mut self) -> io::Result<Response> {
        let mut since = Instant::now();
        let response = loop {
            let ToWorker { id, response, .. } =
                self.receive(|input| frame::take(input, FRAME_BYTES))?;
            // What has no id is a notice, which answers nothing.
            match response {
                Response::Welcome(_) | Response::Invalid(_) => break response,
                _ if id != RequestId(0) => break response,
                // The request is still arriving, so its time has not begun.
                Response::Pong => since = Instant::now(),
                _ if since.elapsed() >= self.timeout => return Err(ErrorKind::TimedOut.into()),
                _ => {}
            }
        };
        match response {
            Response::Invalid(why) if why == Rejection::NeedsRole(Role::Operator).to_string() => {
                Err(io::Error::new(ErrorKind::PermissionDenied, why))
            }
            Response::Invalid(why) => Err(io::Error::other(why)),
            response => Ok(response),
        }
    }

    fn put(&mut self, put: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let mut out = Vec::new();
        put(&mut out);
        self.stream.write_all(&out)
    }

    fn receive<T>(
        &mut self,
        take: impl Fn(&mut &[u8]) -> Result<Option<T>, FrameError>,
    ) -> io::Result<T> {
        loop {
            let mut rest = &self.input[..];
            if let Some(message) = take(&mut rest).map_err(io::Error::other)? {
                self.input = rest.to_vec();
                return Ok(message);
            }
            let mut chunk = [0; 16 << 10];
            match self.stream.read(&mut chunk)? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                read => self.input.extend_from_slice(&chunk[..read]),
            }
        }
    }
}

/// A phrase that says why a node gave no answer.
pub fn in_plain_words(error: io::Error) -> String {
    match error.kind() {
        ErrorKind::ConnectionRefused => "nothing listens there".to_owned(),
        ErrorKind::TimedOut | ErrorKind::WouldBlock => "it did not answer in time".to_owned(),
        ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset => "it hung up".to_owned(),
        _ => error.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::os::unix::thread::JoinHandleExt;
    use std::thread;

    use tessel_wire::Timestamp;

    use super::*;

    /// A line that has received these responses, with these ids.
    fn line_with(timeout: Duration, responses: Vec<(u64, Response)>) -> Line {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        Line { stream: Stream::new(stream, None), input: framed(responses), timeout }
    }

    fn framed(responses: Vec<(u64, Response)>) -> Vec<u8> {
        let mut input = Vec::new();
        for (id, response) in responses {
            let message = ToWorker { id: RequestId(id), credits: 0, clock: Timestamp(1), response };
            frame::put(&message, &mut input);
        }
        input
    }

    #[test]
    fn a_notice_is_not_taken_for_the_response() {
        let responses = vec![
            (0, Response::Pong),
            (0, Response::Unreachable(HostId(1))),
            (0, Response::Fallbacks(Default::default())),
            (1, Response::Unreachable(HostId(2))),
            (1, Response::Pong),
            (0, Response::Invalid("a bad frame".into())),
        ];
        let mut line = line_with(Duration::MAX, responses);
        assert_eq!(line.response().unwrap(), Response::Unreachable(HostId(2)));
        assert_eq!(line.response().unwrap(), Response::Pong);
        assert_eq!(line.response().unwrap_err().to_string(), "a bad frame");
    }

    /// Sends a harmless signal to a thread, a moment from now.
    #[expect(unsafe_code)]
    fn interrupt<T>(waiter: &thread::JoinHandle<T>) {
        extern "C" fn ignore(_: libc::c_int) {}

        thread::sleep(Duration::from_millis(1));
        // SAFETY: The handler does nothing, and the thread has not been joined.
        unsafe {
            libc::signal(libc::SIGURG, ignore as *const () as libc::sighandler_t);
            libc::pthread_kill(waiter.as_pthread_t(), libc::SIGURG);
        }
    }

    /// A line with a time limit, and the node's end of it.
    fn line_to_node(timeout: Duration) -> (Line, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = &listener.local_addr().unwrap().to_string();
        let probe = Probe { address, cluster: ClusterId(1), node: NodeId(1), timeout };
        let stream = Stream::new(probe.connect().unwrap(), None);
        (Line { stream, input: Vec::new(), timeout }, listener.accept().unwrap().0)
    }

    #[test]
    fn a_signal_is_not_taken_for_silence() {
        let (mut line, mut node) = line_to_node(Duration::from_secs(90));
        let waiter = thread::spawn(move || line.response());
        (0..50).for_each(|_| interrupt(&waiter));
        node.write_all(&framed(vec![(1, Response::Pong)])).unwrap();
        assert_eq!(waiter.join().unwrap().unwrap(), Response::Pong);
    }

    /// The node neither reads nor answers, and the signals come more often than the limit allows.
    #[test]
    fn signals_do_not_put_off_the_time_limit() {
        let read: fn(&mut Line) -> io::Result<()> = |line| line.response().map(drop);
        let write = |line: &mut Line| line.send(Request::Condemn("a".repeat(1 << 20)));
        for wait in [read, write] {
            let (timeout, began) = (Duration::from_secs(1), Instant::now());
            let (mut line, _node) = line_to_node(timeout);
            let waiter = thread::spawn(move || {
                std::iter::repeat_with(|| wait(&mut line)).find_map(Result::err)
            });
            while !waiter.is_finished() {
                assert!(began.elapsed() < 60 * timeout, "it is still waiting");
                interrupt(&waiter);
            }
            assert_eq!(
                in_plain_words(waiter.join().unwrap().unwrap()),
                "it did not answer in time"
            );
        }
    }

    #[test]
    fn notices_do_not_put_off_the_time_limit() {
        let mut line = line_with(Duration::ZERO, vec![(0, Response::Unreachable(HostId(1)))]);
        assert_eq!(line.response().unwrap_err().kind(), ErrorKind::TimedOut);
    }

    /// The listener's connection is never read, like that of a node which has been paused.
    #[test]
    fn a_large_request_to_a_paused_node_times_out() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = &listener.local_addr().unwrap().to_string();
        let timeout = Duration::from_secs(1);
        let probe = Probe { address, cluster: ClusterId(1), node: NodeId(1), timeout };
        let stream = Stream::new(probe.connect().unwrap(), None);
        let mut line = Line { stream, input: Vec::new(), timeout };
        let (sender, failure) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            let send = || line.send(Request::Condemn("a".repeat(1 << 20)));
            sender.send(std::iter::repeat_with(send).find_map(Result::err).map(in_plain_words))
        });
        let failure = failure.recv_timeout(60 * timeout).expect("it is still sending");
        assert_eq!(failure.unwrap(), "it did not answer in time");
    }
}
