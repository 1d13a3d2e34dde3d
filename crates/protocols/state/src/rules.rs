//! This crate's safety rules, each of which a test can switch off.

tessel_base::rules! {
    /// What is logged just before a large part does not share its entry, and so is durable sooner.
    LargePartsStartAnEntry,
    /// An enrolment shows that a record was not dropped only for the commits that began after the
    /// enrolment.
    LateEnrolmentProvesNothing,
    /// The results of a commit keep the variables that they refer to, until it is forgotten.
    ResultsKeepVariables,
}
