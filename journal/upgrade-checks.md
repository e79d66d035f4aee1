# Independent checks of the upgrade's first start

A model that wrote none of the fixes ran `python -m tests.upgrade.soak` on real processes. Each scenario stores a finished and an open job with an
earlier release, and starts this one on that data.
