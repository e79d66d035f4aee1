"""The check of a new job's `required_holders` for misspelt names.

The service has no list of holders: the administrator's profile directory is that list, as for `holder remove`.
"""

import asyncio
import contextlib
import difflib
import logging
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

from coded_kmeans.api.config import Profile, load_config
from coded_kmeans.api.requests import JobStatus
from coded_kmeans.errors import InvalidInputError

logger = logging.getLogger(__name__)


def list_holder_profiles(administrator_profile: Path) -> set[str]:
    """Return the stems of the other profiles of the same cluster in the directory of `administrator_profile`."""
    cluster_file, names = load_config(administrator_profile, Profile).cluster, set()
    for path in administrator_profile.parent.glob("*.toml"):
        with contextlib.suppress(InvalidInputError):  # Such as job.toml or cluster.toml.
            if load_config(path, Profile).cluster == cluster_file:
                names.add(path.stem)
    return names - {administrator_profile.stem, "admin"}


async def check_required_holders(
    required_holders: Sequence[str], profile: Path, list_jobs: Callable[[], Awaitable[list[JobStatus]]]
) -> None:
    """Refuse a name that has neither a profile beside `profile` nor an upload in any job.

    If no holder has a profile there, the names are not known on this machine, and the result is a warning.
    """
    profile_names = await asyncio.to_thread(list_holder_profiles, profile)
    if profile_names.issuperset(required_holders):
        return
    known_names = profile_names | {upload.holder for job in await list_jobs() for upload in job.uploads}
    descriptions = [
        repr(name) + "".join(f" (did you mean {each!r}?)" for each in difflib.get_close_matches(name, known_names, 1))
        for name in required_holders
        if name not in known_names
    ]
    if not descriptions:
        return
    message = f"required_holders: no profile in {profile.parent} and no upload has the name {', '.join(descriptions)}"
    if profile_names:
        raise InvalidInputError(f"{message}; correct the name, or run `holder add`")
    logger.warning("%s; the job fails at its cutoff if that is misspelt", message)
