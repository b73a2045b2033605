package source

// GetDatabase returns the Database that s serves, which also stores the cluster's settings.
func (s *Source) GetDatabase() Database { return s.database }
