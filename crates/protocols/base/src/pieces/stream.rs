//! A queue of large messages for one peer, and the rules for which message goes in which queue.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;
use tessel_wire::host::{FromHost, Reply, Request, ToHost};
use tessel_wire::peer::{Carried, Envelope, PeerMessage};
use tessel_wire::replica::{Body, Message};
use tessel_wire::{NodeId, RequestId, Term, frame, preload};

use super::Overrun;

/// A stream's number on the wire. A host's log has the host's own number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamId(pub u64);

impl StreamId {
    const REQUESTS: Self = Self(1 << 32);
    pub const REPLIES: Self = Self(2 << 32);
    const OTHERS: Self = Self(3 << 32);
    /// The slices that a host preloads have this number plus the host's.
    const SLICES: u64 = 4 << 32;

    pub fn of(message: &PeerMessage) -> Self {
        match (Content::of(message), message) {
            (Content::Request(_), _) => Self::REQUESTS,
            (Content::Reply(_), _) => Self::REPLIES,
            (
                _,
                PeerMessage::Replica(
                    host,
                    Message::Linked { body: Body::Preload(preload::Message::Slice { .. }), .. },
                ),
            ) => Self(Self::SLICES + u64::from(host.0)),
            (Content::Other, PeerMessage::Replica(host, _)) => Self(host.0.into()),
            (Content::Other, _) => Self::OTHERS,
        }
    }

    /// The stream takes no more messages while this many bytes are waiting. Replies may have a lower limit.
    pub fn limit(self, of_replies: Option<usize>) -> usize {
        match self {
            Self::REQUESTS | Self::OTHERS => 64 << 20,
            Self::REPLIES => of_replies.unwrap_or(usize::MAX).clamp(1, 256 << 20),
            // A leader limits its own appends and chunks in flight, and none may be refused for its size.
            _ => usize::MAX,
        }
    }
}

/// What a message holds, whether or not it is in an envelope.
enum Content<'a> {
    Request(&'a ToHost),
    Reply(&'a FromHost),
    Other,
}

impl<'a> Content<'a> {
    fn of(message: &'a PeerMessage) -> Self {
        match message {
            PeerMessage::ToHost(it) => Self::Request(it),
            PeerMessage::FromHost(it) => Self::Reply(it),
            PeerMessage::Envelope(envelope) => match &envelope.carried {
                Carried::ToHost(it) => Self::Request(it),
                Carried::FromHost(it) => Self::Reply(it),
                _ => Self::Other,
            },
            _ => Self::Other,
        }
    }
}

/// The sender and the receiver of a message that is in an envelope.
type Ends = Option<(NodeId, NodeId)>;

fn ends(message: &PeerMessage) -> Ends {
    if let PeerMessage::Envelope(it) = message { Some((it.from, it.to)) } else { None }
}

/// Whether `message`, however small, must not overtake the messages in its stream.
///
/// A follower rejects an append that overtakes another, and the leader would send both again. Nor
/// may it drop slices that such an append names. Every other message may pass,
/// so a small request never waits for a large commit.
pub fn keeps_order(message: &PeerMessage) -> bool {
    use preload::Message::{Append, DropBelow};
    let PeerMessage::Replica(_, Message::Linked { body, .. }) = message else { return false };
    matches!(body, Body::Append { .. } | Body::Preload(Append { .. } | DropBelow(_)))
}

/// A commit cannot be handed back safely, and its gateway limits how many it sends. So a stream takes
/// one however many other requests are waiting.
fn is_commit(message: &PeerMessage) -> bool {
    matches!(Content::of(message), Content::Request(it) if it.request.proposal().is_some())
}

/// The small message that goes in place of one that its stream has no room for, and hands the
/// request back to its gateway. A broken link would have all requests sent again at once.
pub fn stand_in(message: &PeerMessage) -> Option<PeerMessage> {
    let carried = match Content::of(message) {
        // A read's answer may be megabytes, though its request was a few bytes. It is safe to repeat.
        Content::Reply(it @ FromHost { reply: Reply::Answer(_), .. }) => {
            Carried::FromHost(FromHost { reply: Reply::Busy, ..*it })
        }
        // Any request but a commit is safe to repeat too. The answer to the probe hands it back.
        Content::Request(it) if it.id != RequestId::default() => {
            Carried::ToHost(ToHost { request: Request::Probe, ..*it })
        }
        _ => return None,
    };
    Some(match (ends(message), carried) {
        (Some((from, to)), carried) => PeerMessage::Envelope(Envelope { from, to, carried }.into()),
        (None, Carried::ToHost(it)) => PeerMessage::ToHost(it),
        (None, Carried::FromHost(it)) => PeerMessage::FromHost(it),
        (None, _) => unreachable!("only a request or a reply has a stand-in"),
    })
}

/// What makes two messages the same for their receiver, for the kinds that a sender may repeat.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Identity {
    Request(Ends, RequestId),
    Answer(Ends, RequestId, Term),
    Chunk { link: u64, term: Term, snapshot: u64, number: u64 },
}

impl Identity {
    fn of(message: &PeerMessage) -> Option<Self> {
        match (Content::of(message), message) {
            // A commit is never repeated, but a status query about it may use the same id.
            _ if is_commit(message) => None,
            (Content::Request(ToHost { id, .. }), _) => {
                (*id != RequestId::default()).then_some(Self::Request(ends(message), *id))
            }
            (Content::Reply(FromHost { id, term, reply: Reply::Answer(_), .. }), _) => {
                Some(Self::Answer(ends(message), *id, *term))
            }
            (
                _,
                &PeerMessage::Replica(_, Message::Linked { link, term, body: Body::Chunk(ref it) }),
            ) => Some(Self::Chunk { link, term, snapshot: it.stream, number: it.number }),
            _ => None,
        }
    }
}

/// See the [module](self).
#[derive(Default)]
pub struct Stream {
    /// Oldest first, each with its encoded size. A message stays until its last piece is cut.
    messages: VecDeque<(PeerMessage, usize)>,
    identities: FxHashSet<Identity>,
    bytes: usize,
    /// The encoding of the first message once it has been started, and how much of that has been cut.
    encoded: Vec<u8>,
    offset: usize,
}

impl Stream {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Adds `message`, unless it repeats one that is waiting. An empty stream takes any message.
    pub fn push(&mut self, limit: usize, message: &PeerMessage) -> Result<(), Overrun> {
        let identity = Identity::of(message);
        if identity.is_some_and(|identity| self.identities.contains(&identity)) {
            return Ok(());
        }
        if self.bytes >= limit && !is_commit(message) {
            return Err(Overrun);
        }
        let bytes = frame::encoded_len(message);
        self.identities.extend(identity);
        self.messages.push_back((message.clone(), bytes));
        self.bytes += bytes;
        Ok(())
    }

    /// Gives `write` the next piece, and whether it ends its message. Returns the size of the piece.
    pub fn cut(&mut self, most: usize, write: impl FnOnce(&[u8], bool)) -> usize {
        let &(ref message, bytes) = self.messages.front().expect("an empty stream is removed");
        if self.offset == 0 {
            self.encoded = Vec::with_capacity(bytes);
            frame::encode_into(message, &mut self.encoded);
        }
        let size = most.min(bytes - self.offset);
        write(&self.encoded[self.offset..][..size], self.offset + size == bytes);
        self.offset += size;
        if self.offset == bytes {
            Identity::of(message).inspect(|identity| _ = self.identities.remove(identity));
            self.messages.pop_front();
            (self.bytes, self.offset) = (self.bytes - bytes, 0);
        }
        size
    }
}
