package config

// View is the definition of a materialized view.
type View struct {
	Name string
	// Inputs are the tables and views that the view reads directly.
	Inputs []string
}
