//! An operation's arguments, checked as they are taken.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tessel::{AnyHandle, Due, Dynamic, Error, HostId, Tx, binding};

use crate::holds::{self, Hold};

/// The arguments that an operation has not taken yet. A missing argument is nil.
///
/// They share the holds of the handles among them, since a program may drop its own handle as soon
/// as it has started an operation.
pub struct Arguments(VecDeque<Dynamic>, Option<Arc<Vec<Arc<Hold>>>>);

impl From<Vec<Dynamic>> for Arguments {
    fn from(arguments: Vec<Dynamic>) -> Self {
        let mut found = Vec::new();
        arguments.iter().for_each(|argument| holds::find_in(argument, &mut found));
        Self(arguments.into(), (!found.is_empty()).then(|| Arc::new(found)))
    }
}

impl FromIterator<Dynamic> for Arguments {
    fn from_iter<I: IntoIterator<Item = Dynamic>>(arguments: I) -> Self {
        Vec::from_iter(arguments).into()
    }
}

impl Arguments {
    /// Has an attempt share their holds. It may store a handle that came through another connection, and
    /// the variable's host hears of the attempt's own hold only with the commit.
    pub(crate) fn share_holds_with(&self, tx: &Tx) {
        self.1.iter().for_each(|holds| binding::keep_for(tx, holds.clone()));
    }

    /// The next argument, which stays in place.
    pub(crate) fn peek_mut(&mut self) -> Option<&mut Dynamic> {
        self.0.front_mut()
    }

    /// The next argument, unless there are no more.
    pub fn if_given(&mut self) -> Option<Dynamic> {
        self.0.pop_front()
    }

    /// The next argument, of any type.
    pub fn value(&mut self) -> Dynamic {
        self.if_given().unwrap_or(Dynamic::Nil)
    }

    /// The next argument as `take` reads it, or none if it is nil.
    pub fn optional<T>(
        &mut self,
        take: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<Option<T>, Error> {
        match self.0.front() {
            None | Some(Dynamic::Nil) => Ok(self.if_given().and(None)),
            Some(_) => take(self).map(Some),
        }
    }

    /// The next argument, which must be an integer that fits in `N`.
    pub fn number<N: TryFrom<i128>>(&mut self) -> Result<N, Error> {
        let value = self.value();
        let number = value.as_i64().map(i128::from).or(value.as_u64().map(i128::from));
        let number = number.and_then(|number| number.try_into().ok());
        number.ok_or_else(|| expected("a whole number in range", &value))
    }

    /// The next argument, which must be a number of seconds.
    pub fn seconds(&mut self) -> Result<Duration, Error> {
        crate::span(self.value().as_f64().unwrap_or(f64::NAN))
    }

    /// The next argument, which must be `["after", seconds]` or `["at", seconds since 1970]`.
    pub fn due(&mut self) -> Result<Due, Error> {
        let mut parts = self.list()?;
        match (parts.text()?.as_str(), parts.seconds()?) {
            ("after", delay) => Ok(delay.into()),
            ("at", since_1970) => {
                // Hosts keep whole microseconds, and a float may fall just short of one.
                let rounded = since_1970.saturating_add(Duration::from_nanos(500));
                let time = SystemTime::UNIX_EPOCH.checked_add(rounded);
                Ok(time.map_or(Duration::MAX.into(), Due::from))
            }
            _ => Err(Error::Invalid("a timer needs a delay or a time".into())),
        }
    }

    /// The next argument, which must be a list of hosts.
    pub fn hosts(&mut self) -> Result<Vec<HostId>, Error> {
        self.list()?.rest(|hosts| hosts.number().map(HostId))
    }

    pub(crate) fn list(&mut self) -> Result<Self, Error> {
        match self.value() {
            Dynamic::Array(items) => Ok(Self(items.into(), self.1.clone())),
            other => Err(expected("a list", &other)),
        }
    }

    /// The next argument, which must be a string.
    pub fn text(&mut self) -> Result<String, Error> {
        match self.value() {
            Dynamic::String(text) if text.is_str() => Ok(text.into_str().unwrap_or_default()),
            other => Err(expected("a string of UTF-8", &other)),
        }
    }

    /// The next argument, which must be a binary.
    pub fn bytes(&mut self) -> Result<Vec<u8>, Error> {
        self.value().try_into().map_err(|other| expected("a binary", &other))
    }

    /// The next argument, which must be a handle. It shares the holds of the arguments.
    pub fn handle(&mut self) -> Result<AnyHandle, Error> {
        let value = self.value();
        let handle = binding::unheld(&value).ok_or_else(|| expected("a handle", &value))?;
        Ok(self.1.clone().map(|holds| binding::kept_by(&handle, holds)).unwrap_or(handle))
    }

    /// All the remaining arguments, each as `take` reads it.
    pub fn rest<T>(
        &mut self,
        take: impl Fn(&mut Self) -> Result<T, Error>,
    ) -> Result<Vec<T>, Error> {
        (0..self.0.len()).map(|_| take(self)).collect()
    }
}

fn expected(what: &str, found: &Dynamic) -> Error {
    Error::Invalid(format!("{found} is not {what}"))
}
