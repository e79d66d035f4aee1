"""The part of a job's record that says which job's final centers it starts from."""

import msgspec


class WarmStart(msgspec.Struct, frozen=True, kw_only=True):
    source_job_id: str
    centers: str
    """The source's object in the home group."""
    release: str | None
    """The same, for its flags. Release 0.1.0 made none."""
    release_size: int
    """The `minimum_release_size` that the source's flags stand for."""
    holders: tuple[str, ...]
    """Those who could download the source's released centers."""
    copy_id: str | None = None
    """The attempt that has copied the objects into this job. From then on the source is not needed."""
