//! Length-prefixed messages on a stream.

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const LARGEST: usize = 256 << 20;

/// Encodes `message` with its length.
pub fn frame(message: &impl Serialize) -> Result<Vec<u8>> {
    let mut frame = postcard::to_extend(message, vec![0; 4])?;
    let len = u32::try_from(frame.len() - 4)?;
    frame[..4].copy_from_slice(&len.to_be_bytes());
    Ok(frame)
}

pub async fn send(to: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> Result<()> {
    Ok(to.write_all(&frame(message)?).await?)
}

/// Fails once the stream has closed. Not cancel safe.
pub async fn receive<T: DeserializeOwned>(from: &mut (impl AsyncRead + Unpin)) -> Result<T> {
    let len = from.read_u32().await? as usize;
    ensure!(len <= LARGEST, "the other end is no part of this benchmark");
    let mut bytes = vec![0; len];
    from.read_exact(&mut bytes).await?;
    Ok(postcard::from_bytes(&bytes)?)
}

/// Sends the outcome of a request, for [`receive_reply`].
pub async fn reply<T: Serialize>(
    to: &mut (impl AsyncWrite + Unpin),
    outcome: Result<T>,
) -> Result<()> {
    send(to, &outcome.map_err(|error| format!("{error:#}"))).await
}

pub async fn receive_reply<T: DeserializeOwned>(from: &mut (impl AsyncRead + Unpin)) -> Result<T> {
    let outcome: Result<T, String> = receive(from).await.context("its process has ended")?;
    outcome.map_err(anyhow::Error::msg)
}
