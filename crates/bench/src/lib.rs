//! A RESP load generator that checks every answer.
