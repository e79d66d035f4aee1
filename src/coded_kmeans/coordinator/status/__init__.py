"""What operators are told about links, sites and a job's finish. No decision depends on it (journal/site-status.md)."""
