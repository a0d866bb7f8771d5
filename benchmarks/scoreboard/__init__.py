"""The scoreboard: a list of goals, the runs that measure them, and the page that shows both."""
