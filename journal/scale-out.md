# The drain on separate machines

## Questions

One machine holds six servers of 20 disks at the drain's full rate, and has no network. It cannot answer these:

1. What does the test network carry, and how many cores does a server need for it? That is the hardware limit, and decides the shape of the machines.
2. Does the rate per disk hold from 10 to 100 equal servers, with TLS and a rack that dies in the storm?
3. Where does the time go in a storm of 400 disks on 600 servers?
