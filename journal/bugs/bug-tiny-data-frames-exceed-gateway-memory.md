# One gRPC call in frames of one byte took a gateway to three times its budget

**Found by** an independent check on real processes.

**Symptom.** A health check of 16 MiB in DATA frames of one byte took a gateway with 256 MiB to 788 MiB.

**Cause.** `readMessage` kept a buffer for each frame until the last had arrived.

**Fix.** It copies each frame into the message's one buffer as the frame arrives, for every method. gRPC itself compacts the frames that wait unread.

**Cost.** A message that arrives in one frame is now copied too.

**Tests.** `TestMessageInFramesOfOneByteIsNotKeptAsFrames`.
