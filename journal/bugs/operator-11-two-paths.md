# `setup --device` formatted both paths of one drive

- **Found by** an independent tester (a model) of the operator's commands.
- **Symptom.** Both device nodes of a dual-ported drive became active disks that overwrote each other.
- **Cause.** Named devices were compared only by their node. The server found both paths blank, waited for the
  cluster key, and formatted without reading again.
- **Fix.** Named devices are also compared by model, serial number, logical unit and partition. A server formats one
  device of a serial number at a time, all those without one included, and reads its superblock again first. The
  second path then holds a disk, and is refused as its copy.
- **Cost.** A device without a serial number that hangs while it is formatted blocks the formatting of other such
  devices of its server.
- **Left.** Two servers that share one drive have no common lock. The later one reads the superblock again, but a
  window of one write remains.
- **Tests.** `tests/simulation/dual_port_test.cc` and `DriveLabelTest.TellsPathsOfOneDriveFromItsParts`.
