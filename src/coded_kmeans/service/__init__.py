"""Process start-up and monitoring, shared by workers and coordinators."""
