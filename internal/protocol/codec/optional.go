package codec

// AppendOptional keeps nil apart from an empty value.
func AppendOptional(buffer, value []byte) []byte {
	return AppendBytes(AppendBool(buffer, value != nil), value)
}

// ReadOptional returns a value that aliases the input.
func (d *Decoder) ReadOptional() []byte {
	if isPresent, value := d.ReadBool(), d.ReadBytes(); isPresent && len(value) == 0 {
		return []byte{}
	} else if isPresent {
		return value
	}
	return nil
}
