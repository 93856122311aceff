# All cases and 100,000 seeds for release 0.3.0

CI runs a quarter of the cases, and a few hundred seeds of each kind. The rest had not run since the disk mirror, tenants and reserved memory were added.
