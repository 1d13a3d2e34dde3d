//! The requests that need no connection. Each is answered at once.
//!
//! Each is given with its arguments, and then its reply.
//!
//! - `hold` handle → a number. It keeps the variable, even once the process's connections are closed.
//! - `release` number.
//! - `describe` handle → `[kind, id, host, size]`. The size is an array's length, a capacity, a work queue's number
//!   of tries, or 0. A spread map's kind is `map`.
//! - `element` array, index → a handle.
//! - `dead_letters` work queue → a handle.
//! - `delay` time → a number, for `is_over`.
//! - `check_listed` id, stored key, key → nil. It checks a key from the feed.
//! - `losses` stored bytes, rewritten bytes, records → a list of `[type, whether it is a rounding, description]`.
//! - `use_identity` folder.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessel::{AnyHandle, Delay, Dynamic, Kind};

use super::{Reply, unknown};
use crate::later::Results;
use crate::{Arguments, ErrorKind, Fault, holds, operations};

static HOLDS: Mutex<BTreeMap<u64, Box<dyn Send>>> = Mutex::new(BTreeMap::new());
static NEXT_HOLD: AtomicU64 = AtomicU64::new(1);

/// A delay crosses the ABI as its end, in microseconds since this instant.
static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
/// The end of a delay that never ends. JavaScript has no larger exact integer.
const NEVER: u64 = (1 << 53) - 1;

pub fn submit(verb: &str, mut arguments: Arguments) -> Reply {
    Ok(match verb {
        "hold" => hold(&arguments.handle()?).into(),
        "release" => {
            let released = HOLDS.lock().remove(&arguments.number()?);
            released.map(|_| Dynamic::Nil).ok_or_else(|| Fault::misuse("there is no such hold"))?
        }
        "check_listed" => crate::keys::check_in_feed(arguments).map(|()| Dynamic::Nil)?,
        "losses" => crate::losses::of_types(arguments)?,
        "describe" => describe(&arguments.handle()?)?,
        "element" => operations::element(&arguments.handle()?, arguments.number()?)?.to_dynamic(),
        "dead_letters" => operations::dead_letters(&arguments.handle()?)?.to_dynamic(),
        "delay" => {
            let end = EPOCH.elapsed().saturating_add(arguments.seconds()?).as_micros();
            u64::try_from(end).unwrap_or(NEVER).min(NEVER).into()
        }
        "use_identity" => tessel::use_identity(arguments.text()?.as_ref())
            .map(|()| Dynamic::Nil)
            .map_err(|error| Fault::new(ErrorKind::Folder, error))?,
        _ => return Err(unknown(verb)),
    })
}

/// Holds a variable until a `release` request names the number that this returns.
pub fn hold(handle: &AnyHandle) -> u64 {
    keep(holds::keep(handle))
}

fn keep(keeper: impl Send + 'static) -> u64 {
    let number = NEXT_HOLD.fetch_add(1, Ordering::Relaxed);
    HOLDS.lock().insert(number, Box::new(keeper));
    number
}

/// `[results, cluster, hold]`. No attempt holds the handles in results. So if there are any, the reply
/// carries a hold for the client to release, and otherwise zero.
pub fn lend(results: Results) -> Dynamic {
    let cluster = results.0.first().map_or(0, |it| it.1.cluster().0).cast_signed();
    let (list, has_handles) = (results.to_dynamic(), results.0.iter().any(|it| it.1.has_handles()));
    let hold = if has_handles { keep(results) } else { 0 };
    Dynamic::Array(vec![list, cluster.into(), hold.into()])
}

/// The delay that a `delay` request answered with `end`.
pub fn delay(end: u64) -> Delay {
    let end = EPOCH.checked_add(Duration::from_micros(end));
    end.map_or_else(|| Delay::new(Duration::MAX), Delay::until)
}

fn describe(handle: &AnyHandle) -> Reply {
    let size = operations::size(handle)?.unwrap_or(0);
    // A client has one class for both kinds of map.
    let kind = if handle.kind() == Kind::SpreadMap { Kind::Map } else { handle.kind() };
    let (kind, id, host) = (kind.word(), handle.id().to_string(), handle.host().0);
    Ok(Dynamic::Array(vec![kind.into(), id.into(), host.into(), size.into()]))
}
