"""The sockets and timers that carry out plans."""
