package labeljoin.learning.importer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.ExportNames;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Schema.Feature;
import labeljoin.learning.model.Input;
import labeljoin.learning.model.Input.Kind;

/** A value of a record that an imported model may read, as {@link Input} addresses it. */
record ModelColumn(Feature feature, Kind kind, int index) {
  /**
   * Returns the columns by their own names, or by those of a Parquet export if more of the model's
   * {@code names} are such.
   */
  static Map<String, ModelColumn> indexColumns(Schema schema, List<String> names) {
    Map<String, ModelColumn> byOwnName = new HashMap<>();
    Map<String, ModelColumn> byExportName = new HashMap<>();
    ModelColumn merchant =
        new ModelColumn(new Feature("merchant_id", FeatureType.STRING, false), Kind.MERCHANT, 0);
    byOwnName.put(merchant.feature.name(), merchant);
    byExportName.put(merchant.feature.name(), merchant);
    ExportNames exportNames = new ExportNames();
    for (int index = 0; index < DerivedFeatures.NAMES.size(); index++) {
      String name = DerivedFeatures.NAMES.get(index);
      ModelColumn column =
          new ModelColumn(
              new Feature(name, FeatureType.FLOAT32, false), Kind.DERIVED_FEATURE, index);
      byOwnName.put(name, column);
      byExportName.put(exportNames.addDerivedFeature(name), column);
    }
    for (int index = 0; index < schema.features().size(); index++) {
      Feature feature = schema.features().get(index);
      ModelColumn column = new ModelColumn(feature, Kind.IMPORTED_FEATURE, index);
      byOwnName.put(feature.name(), column);
      byExportName.put(
          feature.isAggregate()
              ? exportNames.addDerivedFeature(feature.name())
              : exportNames.addCallerFeature(feature.name()),
          column);
    }
    addLightgbmNames(byOwnName);
    addLightgbmNames(byExportName);
    return names.stream().filter(byExportName::containsKey).count()
            > names.stream().filter(byOwnName::containsKey).count()
        ? byExportName
        : byOwnName;
  }

  /** LightGBM replaces spaces with underscores. A name that two columns would get is left out. */
  private static void addLightgbmNames(Map<String, ModelColumn> columns) {
    Map<String, ModelColumn> renamed = new HashMap<>();
    Map<String, Integer> counts = new HashMap<>();
    columns.forEach(
        (name, column) -> {
          renamed.put(name.replace(' ', '_'), column);
          counts.merge(name.replace(' ', '_'), 1, Integer::sum);
        });
    renamed.keySet().removeIf(name -> counts.getOrDefault(name, 0) > 1);
    columns.putAll(renamed);
  }
}
