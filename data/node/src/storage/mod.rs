//! What the node keeps on disk, and what it knows of the disk itself.

pub mod age;
pub mod aside;
pub mod blocks;
pub mod checkpoints;
pub mod kept;
pub mod locks;
pub mod missed;
pub mod pages;
pub mod record;
pub mod records;
pub mod trash;
pub mod versions;
pub mod wal;
pub mod walk;
