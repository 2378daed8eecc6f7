# Failures and backups on separate machines

## Questions

One machine cannot lose power, has no cost for a packet, and lets a restarted server use the others' idle cores.

- How long do orders wait on nine machines when a server is killed or paused, when a zone is cut off, and when every server loses power at once?
- Is every answer right afterwards?
- What does a continuous backup to a bucket on another machine cost the sale, how far does it lag, and how fast is a restore?
