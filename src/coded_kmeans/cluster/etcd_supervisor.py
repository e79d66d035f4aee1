"""Starts and repairs the etcd members of a cluster directory (journal/etcd-recovery.md).

The workers hold everything that is confirmed, so a member's data is never examined, and is discarded on any doubt:

| Member                    | A quorum of the others serves | The store has failed | Other members are absent |
|---------------------------|-------------------------------|----------------------|--------------------------|
| stopped, with data        | rejoins empty                 | restarts             | restarts                 |
| stopped, without data     | rejoins empty                 | votes                | votes                    |
| exits, or does not serve  | rejoins empty                 | abandons it, votes   | is left as it is         |
"""

import secrets
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from coded_kmeans.api.config import load_config
from coded_kmeans.cluster.addresses import is_listening
from coded_kmeans.cluster.etcd import MemberConfig, build_member_command, find_etcd
from coded_kmeans.cluster.etcd_peers import (
    POLL_INTERVAL_SECONDS,
    PeerState,
    fetch_peer_states,
    fetch_serving_indexes,
    is_store_failed,
    wait_for_serving_quorum,
)
from coded_kmeans.cluster.process import LocalProcess
from coded_kmeans.errors import CodedKMeansError, UnavailableError
from coded_kmeans.net.addresses import route_address
from coded_kmeans.storage.files import write_file
from coded_kmeans.storage.mounts import check_mount_point

MEMBER_TIMEOUT_SECONDS = 10.0
"""A member that does not serve for this long, while a quorum does, rejoins empty."""
STORE_TIMEOUT_SECONDS = 30.0
"""A member abandons a store that has failed for this long."""
START_TIMEOUT_SECONDS = 60.0
"""For a member to answer on its peer port."""
JOIN_TIMEOUT_SECONDS = 120.0
"""For an empty member to get an id in a serving store, and then for it to catch up."""

_MAXIMUM_JOIN_COUNT = 5
"""etcd exits if another host changes the membership during its start."""
_MAXIMUM_READ_COUNT = 3
_MARKER_TEXT = "The store holds nothing that the workers lack.\n"
"""Releases before 0.5.0 left the marker empty. Their stores have the only copy of the audit log."""
_EXPORTED_MARKER_TEXT = "The audit log is exported, and the members have not been seen to serve.\n"
EXPORT_FILE_NAME = "before-upgrade.audit"
"""Beside a member's `config.toml`."""


@dataclass
class _Member:
    process: LocalProcess
    config: MemberConfig
    is_settled: bool = False
    """Whether it served in the last round, or waited for the members of other hosts."""
    has_failed: bool = False
    join_count: int = 0
    start_error: Exception | None = None
    phase: Literal["silent", "waiting", "running"] | None = None
    phase_started_at: float = 0.0

    @property
    def export_path(self) -> Path:
        return self.process.directory / EXPORT_FILE_NAME

    def update_phase(self, state: PeerState) -> float:
        """Return the seconds since the member was first seen in the phase of `state`."""
        previous_phase = self.phase
        self.phase = "silent" if state.is_absent else "waiting" if state.vote else "running"
        if self.phase != previous_phase:
            self.phase_started_at = time.monotonic()
        return time.monotonic() - self.phase_started_at


class MemberSupervisor:
    """`restart_process` kills a process, starts it with a command, and waits until it listens."""

    def __init__(
        self,
        processes: Sequence[LocalProcess],
        marker_path: Path,
        restart_process: Callable[[LocalProcess, Sequence[str]], None],
    ) -> None:
        self._marker_path, self._restart_process = marker_path, restart_process
        self._members: list[_Member] = []
        self._errors: list[Exception] = []
        self._failed_read_count = 0
        for process in processes:
            try:
                member = _Member(process, load_config(process.directory / "config.toml", MemberConfig))
                # The empty mount point of an absent volume is no lost disk.
                check_mount_point(member.config.data_directory, process.directory / f"etcd-{process.index}.mount-point")
                self._members.append(member)
            except CodedKMeansError as error:
                self._errors.append(error)

    def bootstrap_local_store(self) -> None:
        """Refuse an unsupported etcd at the first start. If every member is local and empty, start a new store."""
        if self._members and not self._marker_path.exists():
            find_etcd()
            write_file(self._marker_path, _MARKER_TEXT.encode())
        empty_members = [each for each in self._members if not (each.process.is_alive() or each.config.has_data())]
        if empty_members and len(empty_members) == len(empty_members[0].config.endpoints):
            token = secrets.token_hex(16)
            for member in empty_members:
                self._restart_process(member.process, build_member_command(member.config, cluster_token=token))

    def run_members(self, should_compare_contents: bool) -> list[Exception]:
        """Wait until each member serves, is paused, waits for absent members or has failed. Return the errors."""
        self._export_audit_logs()
        if stopped_members := [each for each in self._members if not each.has_failed and _get_state(each) == "stopped"]:
            is_serving = wait_for_serving_quorum(stopped_members[0].config)
            for member in stopped_members:
                self._start_member(member, should_join=is_serving or not member.config.has_data())
        serving_indexes: list[int] = []
        members = self._members
        while members := [each for each in members if not each.has_failed and _get_state(each) != "paused"]:
            exited_members = [each for each in members if _get_state(each) == "stopped"]
            states = fetch_peer_states(members[0].config)
            serving_indexes = fetch_serving_indexes(members[0].config, states, should_compare_contents)
            for member in members:
                member.is_settled = False
                try:
                    if member in exited_members:
                        self._handle_exit(member, states, bool(serving_indexes))
                    elif member.config.index in serving_indexes:
                        member.is_settled, member.phase = True, None
                    elif serving_indexes:
                        self._handle_doubtful_member(member, states[member.config.index], states[serving_indexes[0]])
                    else:
                        others = [each for each in members if each is not member and not each.is_settled]
                        self._handle_stopped_store(member, states, others)
                except (CodedKMeansError, OSError) as error:
                    self._errors.append(error)
                    member.has_failed = True
            if all(each.is_settled or each.has_failed for each in members):
                break
            time.sleep(POLL_INTERVAL_SECONDS)
        if self._members and all(each.config.index in serving_indexes for each in self._members):
            with suppress(OSError):
                if self._is_upgrading():
                    write_file(self._marker_path, _MARKER_TEXT.encode())
        if serving_indexes:
            self._import_audit_logs()
        if self._apply_revocations(serving_indexes):
            return self.run_members(should_compare_contents=False)
        return self._errors

    def _apply_revocations(self, serving_indexes: Sequence[int]) -> bool:
        """Restart each member whose CRL grows, because etcd keeps open connections. Return whether to probe again."""
        from coded_kmeans.cluster.etcd_revocations import fetch_revocation_ids, update_revocation_list

        if not (members := [each for each in self._members if each.is_settled]):
            return False
        config = members[0].config
        try:  # If the others refuse this host's certificate, only its own member answers.
            revocation_ids = fetch_revocation_ids(config, config.endpoints[[*serving_indexes, config.index][0]])
        except UnavailableError as error:  # Another host's restart may have caused an election.
            if not serving_indexes:
                return False
            self._failed_read_count += 1
            if self._failed_read_count == _MAXIMUM_READ_COUNT:
                self._errors.append(CodedKMeansError(f"cannot read the revocations for etcd: {error}"))
            return self._failed_read_count < _MAXIMUM_READ_COUNT
        has_restarted = False
        for member in members:
            try:
                if update_revocation_list(member.config, revocation_ids):
                    self._start_member(member, should_join=False)
                    has_restarted = True
            except (CodedKMeansError, OSError, ValueError) as error:
                self._errors.append(CodedKMeansError(f"cannot update {member.config.revocation_list_path}: {error}"))
        return has_restarted

    def _export_audit_logs(self) -> None:
        """A member of an earlier release whose export fails, as on a full disk, stays stopped."""
        if self._read_marker() != "":
            return
        for member in self._members:
            if _get_state(member) == "stopped" and member.config.has_data() and not member.export_path.exists():
                from coded_kmeans.cluster.etcd_export import export_audit_log  # It would slow every command's start.

                try:
                    export_audit_log(member.config, member.export_path)
                except (CodedKMeansError, OSError) as error:
                    message = f"cannot save the audit log of etcd member {member.config.index}: {error}"
                    self._errors.append(CodedKMeansError(message))
                    member.has_failed = True
        if self._members and not self._errors and all(each.export_path.exists() for each in self._members):
            with suppress(OSError):
                write_file(self._marker_path, _EXPORTED_MARKER_TEXT.encode())

    def _import_audit_logs(self) -> None:
        for member in (each for each in self._members if each.export_path.exists()):
            from coded_kmeans.cluster.etcd_export import import_audit_log

            try:
                import_audit_log(member.config, member.export_path)
            except CodedKMeansError as error:
                self._errors.append(CodedKMeansError(f"cannot add {member.export_path} to the store: {error}"))

    def _handle_exit(self, member: _Member, states: Mapping[int, PeerState], is_store_serving: bool) -> None:
        """Without evidence against its data, such as when every member exits, a member keeps it."""
        if member.start_error and member.join_count:  # The join program has not even listened.
            raise member.start_error
        has_data = member.config.has_data()
        should_abandon = has_data and not is_store_serving and is_store_failed(member.config, states)
        if has_data and not is_store_serving and not should_abandon:
            raise member.start_error or member.process.create_start_error("exited after its start")
        self._start_member(member, should_join=True, should_abandon=should_abandon)

    def _handle_doubtful_member(self, member: _Member, state: PeerState, serving_state: PeerState) -> None:
        """`member` runs, and is not among the quorum that serves."""
        elapsed_seconds = member.update_phase(state)
        if state.is_absent:
            if elapsed_seconds > START_TIMEOUT_SECONDS:
                # A member that accepts connections is hung. Otherwise, only this host may be unable to reach it.
                peer_address = route_address(member.config.peer_addresses[member.config.index], member.config.routes)
                if member.join_count or not is_listening(peer_address):
                    raise _create_silence_error(member)
                self._start_member(member, should_join=True)
        elif state.vote or (member.join_count and state.cluster_id == serving_state.cluster_id):
            if elapsed_seconds > JOIN_TIMEOUT_SECONDS:
                raise member.process.create_start_error(f"has not rejoined after {JOIN_TIMEOUT_SECONDS:.0f} seconds")
        elif elapsed_seconds > MEMBER_TIMEOUT_SECONDS:
            self._start_member(member, should_join=True)

    def _handle_stopped_store(
        self, member: _Member, states: Mapping[int, PeerState], others: Sequence[_Member]
    ) -> None:
        """`member` runs, and no quorum serves. `others` are the other local members that are not settled."""
        config, state = member.config, states[member.config.index]
        other_states = [states[each.config.index] for each in others]
        elapsed_seconds = member.update_phase(state)
        if state.is_absent:
            if elapsed_seconds > START_TIMEOUT_SECONDS:
                raise _create_silence_error(member)
        elif any(each.is_absent for each in other_states):
            member.phase = None
        elif state.vote and state.vote.has_abandoned_store:
            if any(each.cluster_id for each in other_states):
                member.phase = None
            elif elapsed_seconds > MEMBER_TIMEOUT_SECONDS and not _can_elect(config, states, elapsed_seconds):
                raise CodedKMeansError(
                    f"etcd member {config.index} has left a store that did not serve, and waits for a new one; "
                    "run `cluster up` on the hosts of the other members"
                )
        elif state.vote:
            member.is_settled = not _can_elect(config, states, elapsed_seconds)
        elif not is_store_failed(config, _hide_unprobed_peers(config, states)):
            member.is_settled, member.phase = True, None
        elif elapsed_seconds > STORE_TIMEOUT_SECONDS:
            self._start_member(member, should_join=True, should_abandon=True)

    def _start_member(self, member: _Member, should_join: bool, should_abandon: bool = False) -> None:
        """After an error, the member is stopped, and is handled like one that has exited."""
        if member.join_count >= _MAXIMUM_JOIN_COUNT:
            raise member.process.create_start_error(f"failed to join {member.join_count} times")
        member.join_count += should_join
        member.phase = member.start_error = None
        try:
            command = build_member_command(member.config)  # It also refuses an unsupported etcd before a join.
            if should_join:
                command = member.process.build_module_command("coded_kmeans.cluster.etcd_join")
                command += ["--abandon"] * should_abandon + ["--archive"] * self._is_upgrading()
            self._restart_process(member.process, command)
        except (CodedKMeansError, OSError) as error:
            member.start_error = error

    def _read_marker(self) -> str | None:
        return self._marker_path.read_text(errors="replace") if self._marker_path.exists() else None

    def _is_upgrading(self) -> bool:
        """The first host's call ends before the store serves. Its upgrade ends when the operator deletes the export."""
        if (marker := self._read_marker()) == _EXPORTED_MARKER_TEXT:
            return any(each.export_path.exists() for each in self._members)
        return marker == ""


def _get_state(member: _Member) -> str:
    return member.process.get_status().state


def _can_elect(config: MemberConfig, states: Mapping[int, PeerState], elapsed_seconds: float) -> bool:
    """Return whether a quorum votes. After the timeout, the members presumably do not reach each other."""
    vote_count = sum(each.vote is not None for each in states.values())
    return vote_count >= config.quorum and elapsed_seconds <= STORE_TIMEOUT_SECONDS


def _hide_unprobed_peers(config: MemberConfig, states: Mapping[int, PeerState]) -> dict[int, PeerState]:
    """A peer whose client port this host cannot reach may be serving the coordinators, so it counts as absent."""
    return {
        index: state
        if index == config.index or state.is_absent or is_listening(config.endpoints[index])
        else PeerState()
        for index, state in states.items()
    }


def _create_silence_error(member: _Member) -> CodedKMeansError:
    problem = f"has not answered at {member.config.peer_url} for {START_TIMEOUT_SECONDS:.0f} seconds"
    return member.process.create_start_error(problem)
