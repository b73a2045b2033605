"""The names in a session's floors, which are those of the Go client. No path has such a name."""

from ._connection import Description

ALL_PATHS = "*"
# With a table's name, it names the floor of the last commit to that table.
WRITE_FLOOR_PREFIX = "_"
# With a path's name, it stands for every table of that path, and alone for all tables.
PATH_WRITE_PREFIX = "@"
# With a paths version, it names the assignment of tables to paths under which the other floors arose.
ASSIGNMENT_PREFIX = "#"


def raise_floor(floors: dict[str, int], name: str, index: int) -> None:
    if index > floors.get(name, -1):
        floors[name] = index


def follow_description(floors: dict[str, int], description: Description) -> None:
    """Replace floors by one for all paths if they are from another assignment, because a table may have moved."""
    assignment = f"{ASSIGNMENT_PREFIX}{description.paths_version}"
    assignments = {name for name in floors if name.startswith(ASSIGNMENT_PREFIX)}
    # A token of an earlier release has no assignment, and shows only a renamed path.
    is_renamed = not assignments and any(
        name not in description.floor_codes and not name.startswith(WRITE_FLOOR_PREFIX) for name in floors
    )
    if is_renamed or assignments - {assignment}:
        highest = max((index for name, index in floors.items() if name not in assignments), default=0)
        floors.clear()
        floors[ALL_PATHS] = highest
    floors[assignment] = 1
