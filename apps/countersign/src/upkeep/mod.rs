//! Maintenance: whether processes may stop, restarting them in turn, and whether the last change has run its course.

pub mod can_stop;
pub mod roll;
pub mod selection;
pub mod wait;
