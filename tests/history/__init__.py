"""Records what NBD clients send and receive, and checks the record for linearizability."""
