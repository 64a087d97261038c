# An open connection read another hospital's data after a rename (access-1)

**Found by** an independent tester (a model) of access control.

**How it showed.** A hospital kept an NBD connection open while an operator renamed its volume for
another hospital, or deleted it and restored it under that name. It read the trash, and all that the
other hospital wrote.

**Cause.** The gateway compared the certificate with the name once, and then read by id with its own
certificate. A rename fenced only writes.

**Fix.** A handle belongs to one creation of a volume under one name. Its requests carry that name,
and a replica refuses reads unless the volume has it. The client refuses them too once a controller
has told it. A replica that has not learned a new name serves no request for it: two such replicas
would store the new data and be a read quorum for the former name. Closing connections in the
gateway alone was rejected, because a gateway can be cut off from the controllers.

`rename` and `delete` exit 1 while a read quorum of any extent has not learned of them. Waiting only
for the servers that can acknowledge a write would leave two lagging replicas serving the former name.

**Tests.** `VolumeNameTest.ConnectionReadsNeitherTheTrashNorAnotherName`,
`VolumeNameTest.ServersWithTheFormerNameStoreNothingForTheNewOne` and `RandomNameTest`.

**Cost.** Each request to a replica carries the name and a revision; the CPU time was not measured.
A rename ends the reads of all open connections, also of those that could open the new name.
