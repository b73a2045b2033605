package lookup

// RowFailureError is the cause for which a view cannot compute the rows of a range. Its code is CodeRowFailed.
type RowFailureError string

func (e RowFailureError) Error() string { return string(e) }
