//! The programs that workers run, through the same `atomically` as any other program.

mod body;
mod call;
mod context;
mod deferring;
mod kept_handles;
mod kinds;
mod step;

pub use self::call::Patience;
pub(crate) use self::context::Context;
pub use self::kinds::KindStep;
pub use self::step::Step;
