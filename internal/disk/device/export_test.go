package device

// LogEveryWarning lifts the bound on the rate of warnings.
func (d *Device) LogEveryWarning() { d.warnings.Every = 1 }
