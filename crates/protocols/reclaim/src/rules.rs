//! This crate's safety rules, each of which a test can switch off.

tessel_base::rules! {
    // Reclaiming.

    /// A variable that predates those lists may be referred to from any host in the newest map.
    UnlistedAsksEveryHost,
    /// A collection discounts a reference only if it has counted the host that stores it.
    OnlyCountedRefsCancel,
    /// A firm registration is never revoked, so a collection that does not know of it keeps all that is older.
    FirmRegistrationsKeep,
    /// A collection uses one snapshot of each host, from its first question to its validation.
    OneSnapshotPerHost,
    /// A host answers a validation only once it has shown that it still leads.
    ValidationProvesLead,
    /// A sponsor accounts for its sessions only once it has shown that it still leads.
    SponsorProvesLead,
    /// If neither sponsor answers, their sessions may hold anything of the hosts that list them.
    AbsentSponsorsKeep,
    /// A silent session may hold anything that was born before its horizon at a host that lists its sponsors.
    SilentSponsoredKeep,
    /// An enrolled connection that no gateway accounts for may hold anything born before its horizon.
    SilentKeepsHorizon,
    /// A collection reads every page of a host's enrolments.
    EveryEnrolmentIsRead,
    /// A collection tells a host of all its silent sessions before it validates, however many there are.
    EverySilentWorkerIsReported,
    /// A leader acknowledges such a report only once it has proved that it still leads.
    ReportsProveLead,
    /// A host takes a collection's snapshot only while its counts of references are exact.
    SnapshotsWaitForRecounts,
    /// After an operator's override, any host may refer to an older variable without being listed.
    OverridesVoidLists,
    /// On news of an override, a gateway enrols all its connections again.
    OverridesReenrol,
    /// Nothing that is older than an override is deleted until every gateway has done so.
    DeletionsAwaitReenrolment,
    /// Until then no pair of sponsors counts as vacant either.
    VacanciesAwaitReenrolment,
    /// A collection during which its node hears of an override deletes nothing.
    OverridesSpoilCollections,
    /// A host keeps the goodbye of a worker that has changed nodes, so that the node which it left cannot enrol it again.
    MoversGoodbyesAreKept,
    /// A host that is absent keeps every variable that lists it.
    AbsentReferrerKeeps,
    /// A host that is lost before the sentence may have had any of its garbage revived.
    LostDoomsAreRevivals,
    /// A host that has missed a collection's sweep deletes what the sentence covers, and never reprieves it.
    SentencesAreCarriedOut,
    /// A collection also asks the hosts to which a deferred take has passed on a reference.
    PassedOnIsFollowed,
    /// A full bag or queue counts as referring to the due timers that wait for room in it.
    TargetsKeepBlockedTimers,
    /// Dead letters count as referring to their work queue's bag while it has a job that will die by itself.
    LettersKeepDyingJobs,

    // Dropping the outcomes of sessions that are gone.

    /// No unreleased record is dropped while a host has its session enrolled.
    OnlyTheGoneAreForgotten,
    /// No unreleased record is dropped while a host has a transaction of its session prepared.
    ForgettingWaitsForDecisions,
    /// No unreleased record is dropped until every host has been asked.
    ForgettingNeedsEveryHost,
}
