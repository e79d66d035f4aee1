"""The audit log: its copies on the workers, its recovery from them, and its pages. See journal/audit-log.md."""
