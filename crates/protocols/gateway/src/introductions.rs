//! Asking the directory about the feed, for a host that is new. A leader has no routes of its own.

use tessel_base::Time;
use tessel_wire::host::Request;
use tessel_wire::{Answer, HostId, Priority, Query, Timestamp, feed};

use crate::Gateway;
use crate::transport::Purpose;

impl Gateway {
    /// Brings `host` the directory's consumers and clock. Its leader asks again if they do not arrive.
    pub fn introduce(&mut self, host: HostId, now: Time) {
        // The answer can be passed on only once the host's leader is known here.
        self.transport.is_sound(host, now);
        if self.introducing.insert(host) {
            let request =
                feed::Request { at: Timestamp::NEVER, want: feed::Want::Status(Vec::new()) };
            let request = Request::Query(Priority::default(), Query::Feed(request.into()).into());
            self.transport.ask(HostId::DIRECTORY, request, Purpose::Introduction(host), now);
        }
    }

    pub(crate) fn on_introduction(&mut self, host: HostId, answer: Answer) {
        self.introducing.remove(&host);
        if let Answer::Feed(reply) = answer {
            self.transport.tell(host, Request::Introduced(reply));
        }
    }
}
