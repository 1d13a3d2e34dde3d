//! The size limits that workers respect and nodes enforce.

/// One encoded value.
pub const VALUE_BYTES: usize = 1 << 20;
/// The references that one value lists. A value's bytes have no room for nearly so many handles,
/// and with this limit any value fits in an answer.
pub const VALUE_REFS: usize = 1 << 17;
/// One encoded request from a worker, and so one transaction. Also one answer to a read.
pub const TRANSACTION_BYTES: usize = 8 << 20;
/// One frame on any connection. Between nodes a message may be larger, since it travels in pieces.
pub const FRAME_BYTES: usize = 32 << 20;
/// The elements of one array.
pub const ARRAY_LEN: u64 = 1 << 28;
/// The requests that one connection may have unanswered, parks aside.
pub const OPEN_REQUESTS: usize = 8192;
/// The credits that a connection has however busy its node is.
pub const MIN_CREDITS: usize = 2;
/// The keys that one request reads, relies on, writes or parks on.
pub const KEYS: usize = 1 << 18;
/// The keys of a transaction that may go in a batch.
pub const BATCH_MEMBER_KEYS: usize = 16;
/// The hosts of one request.
pub const HOSTS: usize = 1024;
/// What a node holds for one connection's open requests, counting only those that are not small.
pub const CONNECTION_BYTES: usize = 256 << 20;
/// The locks that one connection's calls have taken.
pub const LOCKS: usize = 1 << 20;
/// The variables that one connection holds references to.
pub const HOLDS: usize = 1 << 23;
/// The keys, commits or holds in one message, which keeps it well within a frame.
pub const BATCH: usize = 1 << 16;
/// The unheard workers that one node's status lists, which keeps it well within a frame.
pub const UNHEARD_LISTED: usize = 4096;
/// The workers that one node takes.
pub const CONNECTIONS: usize = 1 << 16;
/// The transactions that one connection may have parked.
pub const PARKS: usize = 1 << 20;
/// The cuts that one host keeps for snapshots. Any number of readers may share each.
pub const SNAPSHOTS: usize = 1024;
/// The memory that those may keep at one host, of what has been overwritten or deleted since.
pub const SNAPSHOT_BYTES: usize = 1 << 30;
/// The longest lifetime of a snapshot.
pub const SNAPSHOT_LIFETIME: std::time::Duration = std::time::Duration::from_secs(3600);
/// The keys in one request to read a snapshot.
pub const SNAPSHOT_KEYS: usize = 512;
/// The consumers of the feed.
pub const CONSUMERS: usize = 64;
/// A consumer's name.
pub const CONSUMER_NAME_BYTES: usize = 128;
/// The changes that one host keeps for a consumer, unless the consumer asks for another amount.
pub const BACKLOG_BYTES: u64 = 256 << 20;
