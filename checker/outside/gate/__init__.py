"""A payment gateway's job, with its callers, its archive and its restored jobs."""
