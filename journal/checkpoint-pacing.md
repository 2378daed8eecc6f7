# Pacing checkpoints

The checkpoints of a server together write as fast as its log. The measurements follow.
