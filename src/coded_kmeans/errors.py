"""Exceptions that cross process boundaries or reach the user. No message contains a secret value."""


class CodedKMeansError(Exception):
    """Base class. The CLI prints the message and exits with status 1."""


class InvalidInputError(CodedKMeansError):
    """A file, parameter or request is invalid or exceeds a limit. The CLI exits with status 2."""


class NotFoundError(InvalidInputError):
    """The named job, upload or iteration does not exist."""


class EmptySourceError(InvalidInputError):
    """A valid file or table has no rows."""


class RefusedError(CodedKMeansError):
    """The request is well formed, had no effect, and is not allowed in the current state."""


class PermissionDeniedError(RefusedError):
    """The certificate's role or identity does not authorize the request."""


class OwnCertificateRevokedError(PermissionDeniedError):
    """A peer has refused a connection because this process's certificate is revoked, which is permanent."""


class StaleRequestError(RefusedError):
    """A later request has preceded this copy of a request. The client may send it with a new revision."""


class ShapeReplacedError(RefusedError):
    """The shares of a request are for groups that a reconfiguration has replaced."""


class MissedCutoffError(RefusedError):
    """`participate` found its job closed without the holder's rows. The CLI exits with status 3."""


class UnavailableError(CodedKMeansError):
    """A peer or quorum did not answer. The outcome is unknown and the request may be retried."""


class ExpiredRevisionError(UnavailableError):
    """The coordinator cannot exclude a rollback of the store since the request's revision. The copy had no effect."""


class BusyError(UnavailableError):
    """The request has waited behind others that succeeded. The client repeats it, and its timeout restarts."""
