//! `tessel health`: asks a node's `/health` or `/ready`, for a supervisor that can run a command
//! but cannot show a certificate, such as Docker or Kubernetes.

use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tessel_launch::in_plain_words;
use tessel_tls::Stream;

use crate::client::seconds;
use crate::output::say;

#[derive(clap::Args)]
pub struct Health {
    /// The address that the node was given as --http
    #[arg(long, env = "TESSEL_HTTP", value_name = "HOST:PORT")]
    http: String,
    /// Ask whether the node counts towards its hosts' majorities, and not only whether it is
    /// running
    #[arg(long)]
    ready: bool,
    /// Give up after this many seconds
    #[arg(long, value_name = "SECONDS", default_value = "4", value_parser = seconds)]
    timeout: Duration,
}

impl Health {
    pub fn run(self) -> Result<()> {
        let answer = self.ask().with_context(|| format!("there is no answer at {}", self.http))?;
        let (head, body) = answer.split_once("\r\n\r\n").context("the answer is not HTTP")?;
        ensure!(head.starts_with("HTTP/1.1 200"), "{}", body.trim_end());
        Ok(say(body.trim_end())?)
    }

    fn ask(&self) -> Result<String> {
        let plainly = |error| anyhow::Error::msg(in_plain_words(error));
        let place = self.http.to_socket_addrs()?.next().context("its name has no address")?;
        // A node that serves on loopback does so without TLS.
        let identity = tessel_tls::identity()?.filter(|_| !place.ip().to_canonical().is_loopback());
        let socket = TcpStream::connect_timeout(&place, self.timeout).map_err(plainly)?;
        socket.set_read_timeout(Some(self.timeout))?;
        let (mut stream, mut answer) = (Stream::new(socket, identity), String::new());
        let path = if self.ready { "/ready" } else { "/health" };
        let request =
            format!("GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
        stream.write_all(request.as_bytes()).map_err(plainly)?;
        match stream.read_to_string(&mut answer) {
            Err(error) if answer.is_empty() => Err(plainly(error)),
            _ => Ok(answer),
        }
    }
}
