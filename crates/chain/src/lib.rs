//! Certificates, following the command log, and reports.
