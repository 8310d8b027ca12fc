# A miscompiled loop gave peers wrong locks

In `bench federation`, restarted hosts logged that their tree lacked the root of their record, and proper peerings stayed `peering_unconfirmed`.

A trial build compared each peer's lock with a reference after every build. In some processes of JDK 17.0.15 with the default compiler options, the fourth word of every
peer's patch was 0 from the optimizing compilation of `NeighborLeaves.<init>` on. Its loop of four iterations is now two assignments.
