//! Dividing a backup or a restore among several machines.

use std::fmt::{self, Display};
use std::str::FromStr;
use std::time::Instant;

use anyhow::{Result, ensure};
use countersign_tools::output::{note, say, say_json};

use super::limits::*;

#[derive(Debug, clap::Args)]
pub struct Sharing {
    /// Go on with one that was interrupted
    #[arg(long)]
    pub resume: bool,
    /// Do only this machine's share, such as 2/8. Run the same command with every share; the first begins the work
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    share: Share,
}

#[derive(Clone, Copy, Debug)]
pub struct Share {
    /// The first is 1.
    pub index: usize,
    pub count: usize,
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers =
            text.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
        let share = numbers.map(|(index, count)| Self { index, count });
        share.filter(|it| (1..=it.count).contains(&it.index)).ok_or("write it as in 2/8, from 1/8 to 8/8")
    }
}

impl Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index, self.count)
    }
}

impl Sharing {
    pub fn begins(&self) -> bool {
        !self.resume && self.share.index == 1
    }

    pub fn is_first(&self) -> bool {
        self.share.index == 1
    }

    pub fn is_alone(&self) -> bool {
        self.share.count == 1
    }

    /// This machine's share of the parts. They are neighbours, so that a range notes few spans as written.
    pub fn own(&self, parts: Vec<usize>) -> Vec<usize> {
        let bound = |index: usize| (parts.len().saturating_mul(index)).div_ceil(self.share.count);
        parts[bound(self.share.index - 1)..bound(self.share.index)].to_vec()
    }

    /// What the first machine has begun. Only the others wait for it.
    pub async fn find<T>(&self, mut look: impl AsyncFnMut() -> Result<Option<T>>) -> Result<Option<T>> {
        let (started, mut found) = (Instant::now(), look().await?);
        if found.is_none() && !self.is_first() {
            note(format_args!("waiting for share 1/{} to begin", self.share.count));
        }
        while found.is_none() && !self.is_first() {
            ensure!(started.elapsed() < WAIT_FOR_FIRST, "share 1/{} never began", self.share.count);
            tokio::time::sleep(LOOK_FOR_FIRST_EVERY).await;
            found = look().await?;
        }
        Ok(found)
    }

    /// Prints the result of a machine that is not the last to finish.
    pub fn show_unfinished(&self, ranges_left: usize, json: bool) {
        if json {
            return say_json(&serde_json::json!({ "finished": false, "ranges_left": ranges_left }));
        }
        match ranges_left {
            0 => say(format_args!(
                "share {} is done; the share that ends the work prints the result",
                self.share
            )),
            _ => say(format_args!(
                "share {} is done; other shares have {ranges_left} ranges to go",
                self.share
            )),
        }
    }
}
