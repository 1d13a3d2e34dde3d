//! The safety rules that a test can switch off, to show that breaking each one is noticed.
//!
//! Each protocol names its own rules in its `rules` module. Those that several protocols keep
//! together are here. Without the `sabotage` feature [`Rule::kept`] is the constant `true`.

use std::fmt;

/// Declares a constant for each rule, and `ALL`, which lists them.
#[macro_export]
macro_rules! rules {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        $(
            $(#[$doc])*
            #[allow(non_upper_case_globals)]
            pub const $name: $crate::Rule = $crate::Rule(stringify!($name));
        )*

        /// The rules that this module declares.
        pub const ALL: &[$crate::Rule] = &[$($name,)*];
    };
}

rules! {
    /// A commit or prepare is sent at most once.
    PrepareOnce,
    /// While most round trips are long, even on new links, timeouts and the pauses between repeats are longer.
    RepeatsFollowRoundTrips,
    /// Pings, probes, reminders and searches for a relay draw on one retry budget.
    SuspicionIsBudgeted,
    /// In a large cluster, an answer that is merely late causes no message at first.
    LateAnswersAreAwaitedQuietly,
    /// Checks for parked calls and holders of locks are quick even there.
    UrgentChecksAreQuick,
    /// An armed timer is a root, since it will fire even if nothing refers to it.
    ArmedTimersAreRoots,
    /// Each connection is enrolled in a host's log before it gets or stores a reference there.
    EnrolFirst,
    /// A host acknowledges an adoption only once it has shown that it still leads.
    AdoptionProvesLead,
    /// No reference from an image reaches a program once the image's cover may have expired.
    ReferencesNeedCover,
}

/// A rule that some promise rests on, by its name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Rule(pub &'static str);

impl fmt::Debug for Rule {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.0)
    }
}

impl Rule {
    /// Whether the code is to follow this rule.
    #[inline]
    pub fn kept(self) -> bool {
        #[cfg(feature = "sabotage")]
        if BROKEN.get().contains(&Some(self)) {
            return false;
        }
        true
    }

    /// Whether the code is to follow every rule. An assertion that rests on several rules holds only
    /// then.
    #[inline]
    pub fn all_kept() -> bool {
        #[cfg(feature = "sabotage")]
        if BROKEN.get()[0].is_some() {
            return false;
        }
        true
    }

    /// Runs `test` with this rule switched off on this thread. Two such calls may be nested.
    #[cfg(feature = "sabotage")]
    pub fn broken_in<T>(self, test: impl FnOnce() -> T) -> T {
        struct Restore([Option<Rule>; 2]);
        impl Drop for Restore {
            fn drop(&mut self) {
                BROKEN.set(self.0);
            }
        }
        let _restore = Restore(BROKEN.replace([Some(self), BROKEN.get()[0]]));
        test()
    }
}

#[cfg(feature = "sabotage")]
thread_local! {
    static BROKEN: std::cell::Cell<[Option<Rule>; 2]> = const { std::cell::Cell::new([None; 2]) };
}
