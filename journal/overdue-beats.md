# Overdue beats

The figures follow.
