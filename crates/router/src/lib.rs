//! Routing and retrying client commands.
