//! A result as MessagePack: `[nil, value]` or `[kind of error, message]`.

use tessel::Dynamic;

use crate::{ErrorKind, Fault};

/// The result of a request.
pub type Reply = Result<Dynamic, Fault>;

/// Encodes a reply.
pub fn encode(reply: Reply) -> Vec<u8> {
    const ARRAY_OF_TWO: u8 = 0x92;
    let items = match reply {
        Ok(value) => [Dynamic::Nil, value],
        Err(fault) => [fault.kind.name().into(), fault.message.into()],
    };
    let mut bytes = Vec::with_capacity(64);
    bytes.push(ARRAY_OF_TWO);
    for item in &items {
        rmpv::encode::write_value(&mut bytes, item).expect("a vector takes any number of bytes");
    }
    bytes
}

/// Decodes the job of a claim, which is a reply inside a reply.
pub fn decode_job(mut bytes: &[u8]) -> Reply {
    let undecodable = |why: &dyn std::fmt::Display| Fault::new(ErrorKind::WrongType, why);
    let reply = rmpv::decode::read_value(&mut bytes).map_err(|error| undecodable(&error))?;
    match Vec::<Dynamic>::try_from(reply)
        .ok()
        .and_then(|items| <[Dynamic; 2]>::try_from(items).ok())
    {
        Some([Dynamic::Nil, job]) => Ok(job),
        Some([_, why]) => Err(undecodable(&why.as_str().unwrap_or_default())),
        None => Err(undecodable(&"that is not a reply")),
    }
}
