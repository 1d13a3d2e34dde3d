//! Repeating a call that failed only because of a fault.

use std::time::Duration;

use tessel::Error;
use tokio::time::sleep;

/// Repeats `step` for as long as a fault is why it fails.
pub async fn persist<T>(step: impl AsyncFn() -> tessel::Result<T>) -> tessel::Result<T> {
    loop {
        match step().await {
            Err(Error::Connect { .. } | Error::Unreachable(_) | Error::Disconnected) => {
                back_off().await
            }
            result => return result,
        }
    }
}

pub async fn back_off() {
    sleep(Duration::from_millis(50)).await;
}
