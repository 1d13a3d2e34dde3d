//! The worker against scripted responses.
