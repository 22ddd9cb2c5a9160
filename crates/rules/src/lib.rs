//! The placement map and the safety rules that every role replays.
