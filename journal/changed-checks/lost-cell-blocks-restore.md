# The case of the lost cell says that it is lost

`lost-cell-blocks-restore` ran a plain `restore` with settings that lack a cell. `commands_refuse_settings_from_before_a_cell_came_or_went` requires that just this is refused,
and the remaining cell is the same in both. So the case now adds `--lost cell1`, as its finder foresaw. It requires the same as before.
