//! Questions that pace maintenance: may these processes stop, and has the last change run its course?

pub mod can_stop;
pub mod selection;
pub mod wait;
